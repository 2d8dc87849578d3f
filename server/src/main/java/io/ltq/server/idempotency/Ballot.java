package io.ltq.server.idempotency;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides a key's binding from the votes of its registrars on one proposal. Thread-safe.
 *
 * <p>The binding of a majority wins, so one slow registrar delays nothing. Without one, the oldest wins once all have
 * voted or failed, so that simultaneous proposers agree. The proposal itself can win that way only if no vote is
 * missing, because that vote may have given another proposer a majority.
 */
final class Ballot {
    private final String proposedId;
    private final int registrarCount;
    private final List<KeyBinding> votes = new ArrayList<>();
    private final CompletableFuture<KeyBinding> winner = new CompletableFuture<>();
    private int failureCount;

    Ballot(String proposedId, int registrarCount) {
        this.proposedId = proposedId;
        this.registrarCount = registrarCount;
    }

    /** Counts one registrar's {@code vote}, or its failure or abstention if that is null. */
    synchronized void addVote(@Nullable KeyBinding vote) {
        if (vote == null) {
            failureCount++;
        } else {
            votes.add(vote);
            long equalCount = votes.stream()
                    .filter(other -> other.queryId().equals(vote.queryId()))
                    .count();
            if (2 * equalCount > registrarCount) {
                winner.complete(vote);
            }
        }
        if (!winner.isDone() && votes.size() + failureCount == registrarCount) {
            votes.stream()
                    .filter(other -> failureCount == 0 || !other.queryId().equals(proposedId))
                    .min(KeyBinding.BY_AGE)
                    .ifPresentOrElse(winner::complete, () -> winner.completeExceptionally(createUndecided()));
        }
    }

    /** Fails with {@code unavailable} if the proposal has neither a majority nor a rival. */
    CompletableFuture<KeyBinding> getWinner() {
        return winner;
    }

    static LtqException createUndecided() {
        return new LtqException(
                ErrorCode.UNAVAILABLE,
                "too few of the nodes that keep this " + IdempotencyKey.HEADER
                        + " or DPoP proof are ready; retry on any node, with a new proof");
    }
}
