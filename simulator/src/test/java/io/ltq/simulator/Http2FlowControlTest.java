package io.ltq.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Exchanges raw frames over HTTP/2 with prior knowledge, since client libraries hide the windows. */
class Http2FlowControlTest {
    @Test
    @SuppressWarnings("AddressSelection") // The host is an IP literal.
    void sendsExactlyWhatTheStreamAndConnectionWindowsAllow() throws IOException {
        try (Simulator simulator = Simulator.start(WorldSettings.of(Variant.HEALTHY))) {
            URI hub = URI.create(simulator.getWorld().getWebId(World.HUB_POD));
            try (Socket socket = new Socket(hub.getHost(), hub.getPort())) {
                socket.setSoTimeout(60_000);
                socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
                writeFrame(socket, Http2FrameTypes.SETTINGS, 0, encodeInitialWindow(1_000));
                writeFrame(socket, Http2FrameTypes.HEADERS, 1, encodeGet(hub.getPath()));
                assertReceivesExactly(socket, 1_000);

                writeFrame(socket, Http2FrameTypes.SETTINGS, 0, encodeInitialWindow(3_000));
                assertReceivesExactly(socket, 2_000);
                writeFrame(
                        socket,
                        Http2FrameTypes.WINDOW_UPDATE,
                        1,
                        ByteBuffer.allocate(4).putInt(1_000_000));
                assertReceivesExactly(socket, 65_535 - 3_000);
                writeFrame(
                        socket,
                        Http2FrameTypes.WINDOW_UPDATE,
                        0,
                        ByteBuffer.allocate(4).putInt(500));
                assertReceivesExactly(socket, 500);
            }
        }
    }

    /** A PING is acknowledged at a later tick, so it follows any DATA frame that exceeds the window. */
    private static void assertReceivesExactly(Socket socket, int expectedByteCount) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int byteCount = 0;
        for (int lengthAndType = input.readInt();
                (byte) lengthAndType != Http2FrameTypes.PING;
                lengthAndType = input.readInt()) {
            int length = lengthAndType >>> 8;
            input.skipNBytes(5L + length);
            if ((byte) lengthAndType == Http2FrameTypes.DATA) {
                byteCount += length;
                assertThat(length).isLessThanOrEqualTo(16_384);
                assertThat(byteCount).isLessThanOrEqualTo(expectedByteCount);
                if (byteCount == expectedByteCount) {
                    writeFrame(socket, Http2FrameTypes.PING, 0, ByteBuffer.allocate(8));
                }
            }
        }
        input.skipNBytes(5 + 8);
    }

    private static ByteBuffer encodeInitialWindow(int byteCount) {
        return ByteBuffer.allocate(6).putShort((short) 4).putInt(byteCount);
    }

    /** The static table entries for GET and http, then a literal with the name :path. */
    private static ByteBuffer encodeGet(String path) {
        return ByteBuffer.allocate(4 + path.length())
                .putInt(0x82860400 | path.length())
                .put(path.getBytes(US_ASCII));
    }

    private static void writeFrame(Socket socket, byte type, int streamId, ByteBuffer payload) throws IOException {
        byte endStreamAndHeaders = 0x5;
        ByteBuffer frame = ByteBuffer.allocate(9 + payload.capacity())
                .putInt((payload.capacity() << 8) | type)
                .put(type == Http2FrameTypes.HEADERS ? endStreamAndHeaders : 0)
                .putInt(streamId)
                .put(payload.rewind());
        socket.getOutputStream().write(frame.array());
    }
}
