package io.ltq.engine.record;

import static io.ltq.engine.traversal.graph.DocumentOutcome.Read.SHA256_BYTES;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Access;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import java.util.List;

/** Encodes or decodes one sequence of document outcomes. Stateful: each fetch time is relative to the one before. */
final class OutcomeCodec {
    /** A tag that precedes the outcome of a speculative manifest entry. */
    static final int SPECULATIVE = 62;

    /** A tag that follows that one in a reused manifest entry. A fetch time and the outcome follow it. */
    static final int REUSED = 61;

    private static final int READ_ANONYMOUS = 0;
    private static final int READ_CREDENTIALED = 1;
    private static final int REDIRECTED = 2;
    private static final int DENIED = 3;
    private static final int ABSENT = 4;
    private static final int NOT_RDF = 5;
    private static final int FIRST_REASON = 6;
    private static final int READ_ANONYMOUS_COPY = 63;

    /** Added to the tag of a reason that is followed by a detail. */
    private static final int HAS_DETAIL = 64;

    /** The reasons in the order of their tags, which must not depend on the enum's. New ones are appended. */
    private static final List<Reason> REASONS = List.of(
            Reason.TIMEOUT,
            Reason.UNREACHABLE,
            Reason.HTTP_ERROR,
            Reason.PARSE_ERROR,
            Reason.TOO_LARGE,
            Reason.TOO_MANY_REDIRECTS,
            Reason.CREDENTIAL_REJECTED,
            Reason.MAX_DOCUMENTS,
            Reason.DEADLINE,
            Reason.POD_RATE_LIMIT,
            Reason.POD_UNAVAILABLE,
            Reason.LIMIT_REACHED,
            Reason.CANCELLED,
            Reason.BLOCKED_ADDRESS,
            Reason.CREDENTIAL_WITHHELD);

    private long previousFetchedAtMillis;

    void writeOutcome(DocumentOutcome outcome, ByteWriter output) {
        if (outcome instanceof DocumentOutcome.Read read) {
            writeReadStart(read.access(), read.fetchedAtMillis(), read.isAnonymousCopy(), output);
            output.writeRawLongs(read.hash0(), read.hash1(), read.hash2(), read.hash3());
        } else if (outcome instanceof DocumentOutcome.Redirected redirect) {
            output.writeUnsigned(REDIRECTED);
            output.writeString(redirect.location());
        } else {
            writeUnread((DocumentOutcome.Unread) outcome, output);
        }
    }

    /** Returns a mapper that writes as {@link #writeOutcome} does. */
    DocumentOutcome.ReadMapper<ByteWriter> createReadWriter(ByteWriter output) {
        return (hash0, hash1, hash2, hash3, access, fetchedAtMillis, isAnonymousCopy) -> {
            writeReadStart(access, fetchedAtMillis, isAnonymousCopy, output);
            output.writeRawLongs(hash0, hash1, hash2, hash3);
            return output;
        };
    }

    private void writeReadStart(Access access, long fetchedAtMillis, boolean isAnonymousCopy, ByteWriter output) {
        int accessTag = access == Access.ANONYMOUS ? READ_ANONYMOUS : READ_CREDENTIALED;
        output.writeUnsigned(isAnonymousCopy ? READ_ANONYMOUS_COPY : accessTag);
        writeFetchTime(fetchedAtMillis, output);
    }

    void writeFetchTime(long fetchedAtMillis, ByteWriter output) {
        output.writeSigned(fetchedAtMillis - previousFetchedAtMillis);
        previousFetchedAtMillis = fetchedAtMillis;
    }

    long readFetchTime(ByteReader input) {
        previousFetchedAtMillis += input.readSigned();
        return previousFetchedAtMillis;
    }

    DocumentOutcome readOutcome(ByteReader input) {
        return readOutcome(input.readUnsignedInt(), input);
    }

    DocumentOutcome readOutcome(int tag, ByteReader input) {
        return switch (tag) {
            case READ_ANONYMOUS, READ_CREDENTIALED, READ_ANONYMOUS_COPY -> {
                long fetchedAtMillis = readFetchTime(input);
                Access access = tag == READ_CREDENTIALED ? Access.CREDENTIALED : Access.ANONYMOUS;
                yield DocumentOutcome.Read.of(
                        input.readRawBytes(SHA256_BYTES), access, fetchedAtMillis, tag == READ_ANONYMOUS_COPY);
            }
            case REDIRECTED -> new DocumentOutcome.Redirected(input.readString());
            case DENIED -> new DocumentOutcome.Unread(Outcome.DENIED, null, input.readUnsignedInt(), null);
            case ABSENT -> new DocumentOutcome.Unread(Outcome.ABSENT, null, input.readUnsignedInt(), null);
            case NOT_RDF -> new DocumentOutcome.Unread(Outcome.NOT_RDF, null, 0, input.readString());
            default -> {
                Reason reason = REASONS.get((tag & ~HAS_DETAIL) - FIRST_REASON);
                int httpStatus = input.readUnsignedInt();
                String detail = (tag & HAS_DETAIL) == 0 ? null : input.readString();
                yield new DocumentOutcome.Unread(reason.getOutcome(), reason, httpStatus, null, detail);
            }
        };
    }

    private static void writeUnread(DocumentOutcome.Unread outcome, ByteWriter output) {
        if (outcome.kind() == Outcome.NOT_RDF) {
            output.writeUnsigned(NOT_RDF);
            output.writeString(requireNonNull(outcome.contentType()));
            return;
        }
        if (outcome.reason() != null) {
            int tag = FIRST_REASON + REASONS.indexOf(outcome.reason());
            output.writeUnsigned(outcome.detail() == null ? tag : tag | HAS_DETAIL);
        } else {
            output.writeUnsigned(outcome.kind() == Outcome.DENIED ? DENIED : ABSENT);
        }
        output.writeUnsigned(outcome.httpStatus());
        if (outcome.detail() != null) {
            output.writeString(outcome.detail());
        }
    }
}
