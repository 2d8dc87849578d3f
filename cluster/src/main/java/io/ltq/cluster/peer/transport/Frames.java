package io.ltq.cluster.peer.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.Json;
import io.ltq.cluster.membership.view.ProtocolRange;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CodecException;
import java.io.IOException;
import java.util.function.ObjIntConsumer;

/**
 * The peer protocol's frames: a 32-bit length, a type byte and a payload. Nodes connect if their {@link #VERSIONS}
 * overlap.
 *
 * <p>A reader skips frames of unknown types, and the bytes behind the fields that it knows. So a release may add either
 * without a new version, provided that an older node can ignore them. {@link #REQUESTS}, {@link #FOLLOWED_LINKS} and {@link
 * #BODY_CHUNK} are read to their end, and take no further field. Any other change raises the highest version, and is used
 * only once {@link io.ltq.cluster.membership.Membership#findPeerProtocolVersion} has reached that.
 */
public final class Frames {
    public static final ProtocolRange VERSIONS = new ProtocolRange(5, 5);

    /** The size of a frame's length and type. */
    public static final int HEADER_BYTES = Integer.BYTES + 1;

    /** Both directions, first: lowest and highest protocol version, member. */
    static final byte HELLO = 0;

    /** Both directions: the number of ticks until the next one, load report. */
    static final byte HEARTBEAT = 1;

    /** Both directions, last in a batch that has room for it: the sender's monotonic clock. */
    static final byte TIMESTAMP = 32;

    /** Both directions, with a heartbeat: the arrival time of the last {@link #TIMESTAMP} less its value, plus any stall. */
    static final byte CLOCK_DIFFERENCE = 33;

    /** To the owner: session id, context, query hash. */
    public static final byte OPEN_SESSION = 2;

    /** To the owner: session id, then any number of request numbers, each with its URL and, if hinted, its link hint. */
    public static final byte REQUESTS = 3;

    /** To the executor, before the result that has the links: session id, then request numbers with URLs. */
    public static final byte FOLLOWED_LINKS = 12;

    /** To the owner: session id. */
    public static final byte CLOSE_SESSION = 4;

    /** To the owner: body id, offset, length. */
    public static final byte READ_BODY = 5;

    /** To the owner: body id. */
    public static final byte RELEASE_BODY = 6;

    /** To the executor: session id, request number, result. */
    public static final byte RESULT = 7;

    /** To the executor: session id, request number, body id, body length, result without its body. */
    public static final byte LARGE_RESULT = 8;

    /** To the executor: session id, number of a request that belongs to another owner. */
    public static final byte RETURNED = 9;

    /** To the executor: session id, nanoseconds of fault delay since the last report. */
    public static final byte FAULT_DELAY = 10;

    /** To the executor: the id of a session whose fault delay includes a wait for a connection. */
    public static final byte POOL_DELAY = 24;

    /** To the executor: the bytes that the oldest unanswered {@link #READ_BODY} asked for. */
    public static final byte BODY_CHUNK = 11;

    /** To the owner: the predicates of the sessions that are opened from now on. Until then, they need whole bodies. */
    public static final byte USE_PREDICATES = 16;

    /** To the executor, while it has sessions: the used part of the owner's capacity for the requests of all nodes. */
    public static final byte OCCUPANCY = 17;

    /** To the owner: session id, nanoseconds until its extended deadline. */
    public static final byte DEADLINE = 18;

    /** To the owner: session id, the credential that replaces the session's. */
    public static final byte CREDENTIAL = 40;

    /** Both directions: a time on the sender's clock, and what remained then of a pause that a pod has asked for. */
    public static final byte POD_PAUSE = 50;

    /** Both directions: the pod key of a discovered storage root. */
    public static final byte STORAGE_ROOT = 51;

    /** Both directions: call id, request; see {@link io.ltq.cluster.peer.PeerCalls}. */
    public static final byte CALL = 60;

    /** Both directions: call id, whether the call was served, and if so its reply. */
    public static final byte REPLY = 61;

    /** Both directions: how far a pod server has worked through its queue. */
    public static final byte SERVER_PROGRESS = 52;

    private Frames() {}

    /** Starts a frame and returns the index to pass to {@link #endFrame}. */
    public static int beginFrame(ByteBuf output, byte type) {
        int startIndex = output.writerIndex();
        output.writeInt(0).writeByte(type);
        return startIndex;
    }

    public static void endFrame(ByteBuf output, int startIndex) {
        output.setInt(startIndex, output.writerIndex() - startIndex - Integer.BYTES);
    }

    public static byte getType(ByteBuf buffer, int startIndex) {
        return buffer.getByte(startIndex + Integer.BYTES);
    }

    public static int getEndIndex(ByteBuf buffer, int startIndex) {
        return startIndex + Integer.BYTES + buffer.getInt(startIndex);
    }

    /** Returns the end index of the frame whose payload starts at the reader index of {@code input}. */
    public static int getPayloadEnd(ByteBuf input) {
        return getEndIndex(input, input.readerIndex() - HEADER_BYTES);
    }

    /** Passes {@code frames} and the start index of each of its readable frames to {@code consumer}. */
    public static void forEachFrame(ByteBuf frames, ObjIntConsumer<ByteBuf> consumer) {
        for (int index = frames.readerIndex(); index < frames.writerIndex(); index = getEndIndex(frames, index)) {
            consumer.accept(frames, index);
        }
    }

    /** Writes a frame whose payload consists of {@code values}. */
    public static void writeFrame(ByteBuf output, byte type, long... values) {
        int startIndex = beginFrame(output, type);
        for (long value : values) {
            output.writeLong(value);
        }
        endFrame(output, startIndex);
    }

    public static void writeBytes(ByteBuf output, byte[] bytes) {
        output.writeInt(bytes.length).writeBytes(bytes);
    }

    private static int readLength(ByteBuf input) {
        int length = input.readInt();
        if (length < 0 || length > input.readableBytes()) {
            throw new CodecException("a field of " + length + " bytes exceeds its frame");
        }
        return length;
    }

    public static byte[] readBytes(ByteBuf input) {
        byte[] bytes = new byte[readLength(input)];
        input.readBytes(bytes);
        return bytes;
    }

    public static void writeString(ByteBuf output, String text) {
        writeBytes(output, text.getBytes(UTF_8));
    }

    public static String readString(ByteBuf input) {
        return input.readString(readLength(input), UTF_8);
    }

    /** Writes a field that is too rare to need a binary form. Errors omit their cause, which may quote a credential. */
    public static void writeJson(ByteBuf output, Object value) {
        try {
            writeBytes(output, Json.MAPPER.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new CodecException("cannot encode a " + value.getClass().getSimpleName());
        }
    }

    public static <T> T readJson(ByteBuf input, Class<T> type) {
        try {
            return Json.MAPPER.readValue(readBytes(input), type);
        } catch (IOException e) {
            throw new CodecException("cannot decode a " + type.getSimpleName());
        }
    }
}
