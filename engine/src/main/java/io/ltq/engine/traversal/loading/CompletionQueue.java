package io.ltq.engine.traversal.loading;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Hands continuations from other threads to the query's thread: many producers, one consumer. */
final class CompletionQueue implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    /** Null once closed. */
    private volatile @Nullable Runnable wakeUpAction;

    CompletionQueue(Runnable wakeUpAction) {
        this.wakeUpAction = wakeUpAction;
    }

    @Override
    public void execute(Runnable task) {
        Runnable action = wakeUpAction;
        if (action != null) {
            tasks.add(task);
            action.run();
        }
    }

    boolean hasTask() {
        return wakeUpAction != null && !tasks.isEmpty();
    }

    /** Runs the oldest task. Requires {@link #hasTask}. */
    void runTask() {
        tasks.remove().run();
    }

    /** Discards the queued tasks and all later ones. */
    void close() {
        wakeUpAction = null;
        tasks.clear();
    }
}
