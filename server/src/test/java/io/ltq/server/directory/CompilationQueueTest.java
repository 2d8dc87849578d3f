package io.ltq.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.api.QueryRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompilationQueueTest {
    private static final int LARGE_QUERY_LENGTH = 250_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final CompilationQueue queue = new CompilationQueue(tasks::add, 4);
    private final List<String> compiledUsers = new ArrayList<>();

    @Test
    void leavesHalfOfTheWorkersToOtherUsers() {
        List.of("alice", "alice", "alice", "alice", "bob").forEach(user -> submitQuery(user, 10));
        runTasks();
        assertThat(compiledUsers).containsExactly("alice", "alice", "bob", "alice", "alice");
    }

    @Test
    void refusesLargeQueriesBeyondTheBacklogOfTheirUser() {
        IntStream.range(0, 10).forEach(index -> submitQuery("alice", LARGE_QUERY_LENGTH));

        assertThat(submitQuery("alice", LARGE_QUERY_LENGTH)
                        .handle((result, failure) -> Failures.hasCode(failure, ErrorCode.BUSY)))
                .isCompletedWithValue(true);
        assertThat(submitQuery("bob", LARGE_QUERY_LENGTH)).isNotDone();
        runTasks();
        assertThat(submitQuery("alice", LARGE_QUERY_LENGTH)).isNotDone();
    }

    @Test
    void keepsRoomForOrdinaryQueriesWhileManyUsersSendLargeOnes() {
        IntStream.range(0, 100).forEach(index -> submitQuery("user-" + index, LARGE_QUERY_LENGTH));

        assertThat(tasks).hasSizeLessThan(20);
        assertThat(submitQuery("bob", 2_000)).isNotDone();
    }

    private CompletableFuture<Boolean> submitQuery(String user, int queryLength) {
        return queue.submitCompilation(
                user,
                QueryRequest.newBuilder("ASK {}" + " ".repeat(queryLength)).build(),
                () -> compiledUsers.add(user));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
