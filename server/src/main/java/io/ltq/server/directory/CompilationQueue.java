package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.engine.spi.KeyedSequencer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries that wait to be compiled. One can take seconds, on the threads that takeovers need too. A user therefore has
 * at most half of those threads, users take turns, and the backlog is bounded by the size of its requests. Thread-safe.
 */
final class CompilationQueue {
    private static final long MAX_USER_CHARACTERS = 2 << 20;
    private static final long MAX_TOTAL_CHARACTERS = 8 << 20;

    /** Larger requests leave half of each limit to the others. */
    private static final long MAX_ORDINARY_CHARACTERS = 16 << 10;

    private static final long CHARACTERS_PER_REQUEST = 1024;
    private static final long CHARACTERS_PER_SEED = 32;

    private record Lane(String user, int index) {}

    private static final class Backlog {
        long characterCount;
        int nextLaneIndex;
    }

    private final KeyedSequencer<Lane> sequencer;
    private final int lanesPerUser;
    private final Map<String, Backlog> backlogsByUser = new HashMap<>();
    private long totalCharacterCount;

    CompilationQueue(Executor workers, int workerCount) {
        sequencer = new KeyedSequencer<>(workers);
        lanesPerUser = Math.max(1, workerCount / 2);
    }

    /** Runs {@code compilation} on a worker. The future fails with {@code busy} if the backlog has no room for {@code request}. */
    <T> CompletableFuture<T> submitCompilation(String user, QueryRequest request, Supplier<T> compilation) {
        long characterCount = CHARACTERS_PER_REQUEST
                + request.query().length()
                + (request.seeds() == null
                        ? 0
                        : CHARACTERS_PER_SEED * request.seeds().size());
        Lane lane = tryReserveLane(user, characterCount);
        if (lane == null) {
            return CompletableFuture.failedFuture(
                    new LtqException(ErrorCode.BUSY, "too many queries wait to be compiled; retry later"));
        }
        return sequencer
                .submitTask(lane, () -> CompletableFuture.completedFuture(compilation.get()))
                .whenComplete((result, failure) -> releaseCharacters(user, characterCount));
    }

    private synchronized @Nullable Lane tryReserveLane(String user, long characterCount) {
        int divisor = characterCount > MAX_ORDINARY_CHARACTERS ? 2 : 1;
        Backlog backlog = backlogsByUser.getOrDefault(user, new Backlog());
        if (backlog.characterCount >= MAX_USER_CHARACTERS / divisor
                || totalCharacterCount >= MAX_TOTAL_CHARACTERS / divisor) {
            return null;
        }
        backlogsByUser.put(user, backlog);
        backlog.characterCount += characterCount;
        totalCharacterCount += characterCount;
        backlog.nextLaneIndex = (backlog.nextLaneIndex + 1) % lanesPerUser;
        return new Lane(user, backlog.nextLaneIndex);
    }

    private synchronized void releaseCharacters(String user, long characterCount) {
        totalCharacterCount -= characterCount;
        backlogsByUser.computeIfPresent(user, (key, backlog) -> {
            backlog.characterCount -= characterCount;
            return backlog.characterCount == 0 ? null : backlog;
        });
    }
}
