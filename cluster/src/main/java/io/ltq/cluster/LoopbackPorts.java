package io.ltq.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** Probes loopback for the consecutive ports that a node or coordinator needs. It does not reserve them. */
public final class LoopbackPorts {
    private LoopbackPorts() {}

    public static boolean isRangeFree(int firstPort, int portCount) {
        return IntStream.range(firstPort, firstPort + portCount).allMatch(LoopbackPorts::isPortFree);
    }

    public static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
