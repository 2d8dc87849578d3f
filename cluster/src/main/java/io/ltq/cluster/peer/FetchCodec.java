package io.ltq.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Absent;
import io.ltq.engine.spi.FetchResult.Denied;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.engine.spi.FetchResult.NotRdf;
import io.ltq.engine.spi.FetchResult.Redirected;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.spi.Representation;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of contexts and results. An instance serves one direction of one connection, in frame order, because
 * a content type is sent only when it differs from the previous one.
 *
 * <p>Monotonic clocks differ between nodes, so times travel as differences. The owner dates the query's acceptance by
 * its age on arrival, which is late by the transit time, and reports send times relative to that. Both errors make a
 * response look older than it is, never fresher.
 */
final class FetchCodec {
    private static final byte FETCHED = 0;
    private static final byte REDIRECTED = 1;
    private static final byte DENIED = 2;
    private static final byte ABSENT = 3;
    private static final byte NOT_RDF = 4;
    private static final byte MISSED = 5;
    private static final byte PROJECTED = 6;
    private static final int ALL_PREDICATES = -1;

    private static final byte NO_CREDENTIAL = 0;
    private static final byte BEARER_CREDENTIAL = 1;
    private static final byte JSON_CREDENTIAL = 2;
    private static final byte ISSUED_CREDENTIAL = 3;

    /** {@code encodedUrl} is in UTF-8. */
    record Request(int number, byte[] encodedUrl, @Nullable LinkHint hint) {
        String decodeUrl() {
            return new String(encodedUrl, UTF_8);
        }
    }

    private String contentType = "";

    static void writeHint(ByteBuf output, LinkHint hint) {
        Frames.writeString(output, hint.fragment());
        output.writeLong(hint.predicateMask())
                .writeLong(hint.requiredPredicateMask())
                .writeByte(hint.priority().ordinal());
    }

    private static LinkHint readHint(ByteBuf input) {
        return new LinkHint(
                Frames.readString(input),
                input.readLong(),
                input.readLong(),
                RequestNumber.getPriority(input.readByte()));
    }

    /** Reads a request's number, URL and hint from a frame of requests or followed links. */
    static Request readRequest(ByteBuf input) {
        int number = input.readInt();
        return new Request(number, Frames.readBytes(input), RequestNumber.isHinted(number) ? readHint(input) : null);
    }

    static void writePredicates(ByteBuf output, @Nullable PredicateSet predicates) {
        if (predicates == null) {
            output.writeInt(ALL_PREDICATES);
        } else {
            output.writeInt(predicates.getPredicates().size());
            predicates.getPredicates().forEach(predicate -> Frames.writeBytes(output, predicate));
        }
    }

    static @Nullable PredicateSet readPredicates(ByteBuf input) {
        int count = input.readInt();
        return count == ALL_PREDICATES
                ? null
                : PredicateSet.of(Stream.generate(() -> Frames.readBytes(input))
                        .limit(count)
                        .toList());
    }

    static void writeContext(ByteBuf output, FetchContext context, long faultDelayNanos, long nowNanos) {
        Frames.writeString(output, context.user());
        writeCredential(output, context.credential());
        output.writeLong(context.acceptedAtNanos() - nowNanos);
        output.writeLong(context.deadlineNanos() + faultDelayNanos - nowNanos);
        output.writeInt(context.fetchTimeoutMs()).writeInt(context.maxAgeSeconds());
        output.writeLong(context.queryHash()).writeByte(context.cacheUse().ordinal());
        output.writeByte(context.representation().ordinal());
    }

    static FetchContext readContext(ByteBuf input, @Nullable PredicateSet predicates, long nowNanos) {
        return new FetchContext(
                Frames.readString(input),
                readCredential(input),
                nowNanos + input.readLong(),
                nowNanos + input.readLong(),
                input.readInt(),
                input.readInt(),
                predicates,
                input.readLong(),
                FetchContext.CacheUse.values()[input.readByte()],
                Representation.values()[input.readByte()]);
    }

    /** Every query opens a session at every owner, so the usual credential avoids JSON. */
    static void writeCredential(ByteBuf output, @Nullable PodCredential credential) {
        if (credential == null) {
            output.writeByte(NO_CREDENTIAL);
        } else if (credential instanceof PodCredential.Bearer bearer && bearer.expiresAt() == null) {
            Frames.writeString(output.writeByte(BEARER_CREDENTIAL), bearer.token());
        } else if (credential instanceof PodCredential.IssuedToken issued) {
            Frames.writeJson(output.writeByte(ISSUED_CREDENTIAL), issued.dpop());
            Frames.writeString(output, issued.clientHash());
        } else {
            Frames.writeJson(output.writeByte(JSON_CREDENTIAL), credential);
        }
    }

    static @Nullable PodCredential readCredential(ByteBuf input) {
        return switch (input.readByte()) {
            case NO_CREDENTIAL -> null;
            case BEARER_CREDENTIAL -> new PodCredential.Bearer(Frames.readString(input));
            case ISSUED_CREDENTIAL ->
                new PodCredential.IssuedToken(
                        Frames.readJson(input, PodCredential.Dpop.class), Frames.readString(input));
            default -> Frames.readJson(input, PodCredential.class);
        };
    }

    void writeResult(ByteBuf output, FetchResult result, long acceptedAtNanos) {
        if (result instanceof Fetched document) {
            writeDocument(
                    output.writeByte(document.projection() == null ? FETCHED : PROJECTED), document, acceptedAtNanos);
        } else if (result instanceof Redirected redirected) {
            Frames.writeString(output.writeByte(REDIRECTED), redirected.location());
        } else if (result instanceof Denied denied) {
            output.writeByte(DENIED).writeShort(denied.httpStatus());
        } else if (result instanceof Absent absent) {
            output.writeByte(ABSENT).writeShort(absent.httpStatus());
        } else if (result instanceof NotRdf notRdf) {
            Frames.writeString(output.writeByte(NOT_RDF), notRdf.contentType());
        } else {
            Missed missed = (Missed) result;
            Frames.writeString(output.writeByte(MISSED), missed.reason().name());
            output.writeShort(missed.httpStatus());
            Frames.writeString(output, Strings.nullToEmpty(missed.detail()));
        }
    }

    /** Makes the next document state its content type, so that a reader can start there. */
    void resetContentType() {
        contentType = "";
    }

    /** The result of a closed session, whose {@code context} is null, must be read too, since the codec has state. */
    FetchResult readResult(ByteBuf input, @Nullable FetchContext context) {
        long acceptedAtNanos = context == null ? 0 : context.acceptedAtNanos();
        byte kind = input.readByte();
        return switch (kind) {
            case FETCHED -> readDocument(input, acceptedAtNanos, null);
            case PROJECTED -> readDocument(input, acceptedAtNanos, context == null ? null : context.predicates());
            case REDIRECTED -> new Redirected(Frames.readString(input));
            case DENIED -> new Denied(input.readShort());
            case ABSENT -> new Absent(input.readShort());
            case NOT_RDF -> new NotRdf(Frames.readString(input));
            case MISSED ->
                new Missed(
                        Reason.valueOf(Frames.readString(input)),
                        input.readShort(),
                        Strings.emptyToNull(Frames.readString(input)));
            default -> throw new CorruptedFrameException("unknown result kind " + kind);
        };
    }

    private void writeDocument(ByteBuf output, Fetched document, long acceptedAtNanos) {
        boolean newContentType = !document.contentType().equals(contentType);
        output.writeBoolean(newContentType);
        if (newContentType) {
            contentType = document.contentType();
            Frames.writeString(output, contentType);
        }
        Frames.writeBytes(output, document.body());
        Frames.writeBytes(output, document.sha256());
        output.writeBoolean(document.access() == Access.CREDENTIALED);
        output.writeLong(document.fetchedAtMillis());
        output.writeLong(document.sentAtNanos() - acceptedAtNanos);
        output.writeLong(document.sharedLifetimeNanos());
        output.writeBoolean(document.isAnonymousCopy());
    }

    private Fetched readDocument(ByteBuf input, long acceptedAtNanos, @Nullable PredicateSet projection) {
        if (input.readBoolean()) {
            contentType = Frames.readString(input);
        }
        return new Fetched(
                Frames.readBytes(input),
                contentType,
                Frames.readBytes(input),
                input.readBoolean() ? Access.CREDENTIALED : Access.ANONYMOUS,
                input.readLong(),
                acceptedAtNanos + input.readLong(),
                input.readLong(),
                projection,
                input.readBoolean());
    }
}
