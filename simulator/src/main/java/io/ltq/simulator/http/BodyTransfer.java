package io.ltq.simulator.http;

/** The rest of a body that trickles, is large, or is blocked by flow control. Confined to one event loop. */
final class BodyTransfer {
    /** Bounds how long a large body delays the other responses of its connection and event loop. */
    static final int MAX_BYTES_PER_TICK = 1 << 20;

    private static final long TRICKLE_INTERVAL_MICROS = 100_000;

    private final PodConnection connection;
    private final int streamId;
    private final byte[] body;
    private final boolean isTrickling;
    private int offset;
    private long nextWriteMicros;

    BodyTransfer(PodConnection connection, int streamId, byte[] body, int offset, boolean isTrickling) {
        this.connection = connection;
        this.streamId = streamId;
        this.body = body;
        this.offset = offset;
        this.isTrickling = isTrickling;
    }

    /** Returns whether the transfer has ended. */
    boolean writeNextChunk(long nowMicros) {
        if (!connection.isStreamOpen(streamId)) {
            return true;
        }
        if (connection.isWritable() && nowMicros >= nextWriteMicros) {
            int length = Math.min(body.length - offset, isTrickling ? 1 : MAX_BYTES_PER_TICK);
            offset += connection.writeBody(streamId, body, offset, length, offset + length == body.length);
            nextWriteMicros = isTrickling ? nowMicros + TRICKLE_INTERVAL_MICROS : nowMicros;
        }
        return offset == body.length;
    }
}
