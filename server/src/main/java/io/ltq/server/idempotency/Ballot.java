package io.ltq.server.idempotency;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides a key's binding from the replies of its registrars. Thread-safe.
 *
 * <p>The binding of a majority wins, so one slow registrar delays nothing. Without one, the oldest wins once all have
 * replied or failed: a registrar's first binding is final, so simultaneous proposers see the same replies, and a
 * binding that only one registrar still has beats a retry's.
 */
final class Ballot {
    private static final Comparator<KeyBinding> BY_AGE =
            Comparator.comparingLong(KeyBinding::createdAtMillis).thenComparing(KeyBinding::queryId);

    private final int registrarCount;
    private final List<KeyBinding> replies = new ArrayList<>();
    private final CompletableFuture<KeyBinding> winner = new CompletableFuture<>();
    private int failureCount;

    Ballot(int registrarCount) {
        this.registrarCount = registrarCount;
    }

    /** Counts one registrar's {@code reply}, or its failure if that is null. */
    synchronized void addReply(@Nullable KeyBinding reply) {
        if (reply == null) {
            failureCount++;
        } else {
            replies.add(reply);
            if (isMajority(replies.stream()
                    .filter(other -> other.queryId().equals(reply.queryId()))
                    .count())) {
                winner.complete(reply);
            }
        }
        if (replies.size() + failureCount == registrarCount) {
            closeBallot();
        }
    }

    /** Fails with {@code unavailable} unless a majority replies. */
    CompletableFuture<KeyBinding> getWinner() {
        return winner;
    }

    private void closeBallot() {
        if (!isMajority(replies.size())) {
            winner.completeExceptionally(new LtqException(
                    ErrorCode.UNAVAILABLE,
                    "too few of the nodes that keep this " + IdempotencyKey.HEADER
                            + " or DPoP proof replied; retry on any node"));
            return;
        }
        winner.complete(Collections.min(replies, BY_AGE));
    }

    private boolean isMajority(long count) {
        return 2 * count > registrarCount;
    }
}
