package io.ltq.simulator.http;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * Where a process listens.
 *
 * @param coversLoopbackNetwork whether origins answer on all of 127.0.0.0/8. Only a wildcard bind achieves that, so
 *     connections from other machines are then closed on arrival.
 */
public record BindAddress(InetAddress address, boolean coversLoopbackNetwork) {
    public InetSocketAddress getControlAddress(int port) {
        return new InetSocketAddress(address, port);
    }

    InetSocketAddress getOriginAddress(int port) {
        return coversLoopbackNetwork ? new InetSocketAddress(port) : new InetSocketAddress(address, port);
    }

    boolean acceptsPeer(InetAddress peer) {
        return !coversLoopbackNetwork || peer.isLoopbackAddress();
    }
}
