package io.ltq.engine.traversal.graph;

import io.ltq.api.Access;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.ByteSearch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What became of one URL: a manifest entry without its URL and origin. */
public sealed interface DocumentOutcome {
    Outcome kind();

    /** Returns why this outcome makes the answer partial, or null if it does not. */
    default @Nullable Reason reason() {
        return null;
    }

    /** A document whose triples all count. Its SHA-256 is stored inline, which saves the collector an object. */
    record Read(
            long hash0,
            long hash1,
            long hash2,
            long hash3,
            Access access,
            long fetchedAtMillis,
            boolean isAnonymousCopy)
            implements DocumentOutcome {
        public static final int SHA256_BYTES = 32;

        public static Read of(byte[] sha256, Access access, long fetchedAtMillis, boolean isAnonymousCopy) {
            return new Read(
                    readHashWord(sha256, 0),
                    readHashWord(sha256, 1),
                    readHashWord(sha256, 2),
                    readHashWord(sha256, 3),
                    access,
                    fetchedAtMillis,
                    isAnonymousCopy);
        }

        private static long readHashWord(byte[] sha256, int wordIndex) {
            return Long.reverseBytes(ByteSearch.readLong(sha256, wordIndex * Long.BYTES));
        }

        public byte[] copySha256() {
            return ByteBuffer.allocate(SHA256_BYTES)
                    .putLong(hash0)
                    .putLong(hash1)
                    .putLong(hash2)
                    .putLong(hash3)
                    .array();
        }

        @Override
        public Outcome kind() {
            return Outcome.READ;
        }

        @Override
        public @Nullable Reason reason() {
            return isAnonymousCopy ? Reason.ANONYMOUS_COPY : null;
        }
    }

    /** Receives the components of a {@link Read}, which saves creating one. */
    @FunctionalInterface
    interface ReadMapper<T extends @Nullable Object> {
        T mapRead(
                long hash0,
                long hash1,
                long hash2,
                long hash3,
                Access access,
                long fetchedAtMillis,
                boolean isAnonymousCopy);
    }

    /** A URL for which the document at {@code location} stands. */
    record Redirected(String location) implements DocumentOutcome {
        @Override
        public Outcome kind() {
            return Outcome.REDIRECTED;
        }
    }

    /** Any other outcome; {@code httpStatus} is 0 where the entry has none. */
    record Unread(
            Outcome kind,
            @Nullable Reason reason,
            int httpStatus,
            @Nullable String contentType,
            @Nullable String detail)
            implements DocumentOutcome {
        public Unread(Outcome kind, @Nullable Reason reason, int httpStatus, @Nullable String contentType) {
            this(kind, reason, httpStatus, contentType, null);
        }
    }

    static DocumentOutcome ofReason(Reason reason) {
        return new Unread(reason.getOutcome(), reason, 0, null);
    }

    static DocumentOutcome ofFailure(Reason reason, String detail) {
        return new Unread(reason.getOutcome(), reason, 0, null, detail);
    }
}
