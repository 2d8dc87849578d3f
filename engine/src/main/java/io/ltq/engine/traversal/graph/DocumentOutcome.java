package io.ltq.engine.traversal.graph;

import io.ltq.api.Access;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import org.jspecify.annotations.Nullable;

/** What became of one URL: a manifest entry without its URL and origin. */
public sealed interface DocumentOutcome {
    Outcome kind();

    /** A document whose triples all count. */
    record Read(byte[] sha256, Access access, long fetchedAtMillis) implements DocumentOutcome {
        @Override
        public Outcome kind() {
            return Outcome.READ;
        }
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
            @Nullable String contentType) implements DocumentOutcome {}

    static DocumentOutcome ofReason(Reason reason) {
        return new Unread(reason.getOutcome(), reason, 0, null);
    }
}
