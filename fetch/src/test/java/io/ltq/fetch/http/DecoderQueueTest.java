package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DecoderQueueTest {
    private static final ContentDecoder.Result DECODED = new ContentDecoder.Result(Body.of(new byte[0]), null);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final DecoderQueue queue = new DecoderQueue(tasks::add, tasks::add);
    private final List<String> decodedUsers = new ArrayList<>();
    private final List<ContentDecoder.Result> results = new ArrayList<>();

    @Test
    void givesUsersTurns() {
        List.of("alice", "alice", "alice", "bob").forEach(this::submitBody);
        runTasks();
        assertThat(decodedUsers).containsExactly("alice", "bob", "alice", "alice");
    }

    @Test
    void skipsBodiesThatBecomeUnneededWhileTheyWait() {
        List.of("ended", "ended", "ended").forEach(this::submitBody);
        runTasks();
        assertThat(decodedUsers).hasSize(1);
        assertThat(results)
                .extracting(ContentDecoder.Result::failure)
                .containsExactly(null, Failure.UNNEEDED, Failure.UNNEEDED);
    }

    private void submitBody(String user) {
        queue.decodeBody(
                user,
                () -> !decodedUsers.contains("ended"),
                () -> {
                    decodedUsers.add(user);
                    return DECODED;
                },
                DECODED,
                results::add);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
