package io.ltq.server.idempotency;

import com.google.common.util.concurrent.MoreExecutors;
import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** This node's share of the cluster's bindings, in memory and on disk. Thread-safe; only its own thread does I/O. */
final class Registrar implements AutoCloseable {
    /** A binding takes about 256 bytes, so the table takes at most a sixteenth of the heap. */
    private static final long HEAP_BYTES_PER_BINDING = 16 * 256;

    /** Proposes {@code bindings}, each of which may replace a binding to one of {@code replacedIds}. */
    record Proposal(List<KeyBinding> bindings, Set<String> replacedIds) {}

    /** The bindings of a proposal's keys, after it. */
    record Reply(List<KeyBinding> bindings) {}

    private final BindingTable table;
    private final BindingJournal journal;
    private final ScheduledExecutorService journalThread = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("ltq-key-journal", true), new ThreadPoolExecutor.DiscardPolicy());

    Registrar(Path directory, TimeSource time) throws IOException {
        long maxSize = Math.min(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BINDING, Integer.MAX_VALUE);
        table = new BindingTable((int) maxSize, time);
        journal = new BindingJournal(directory, time, table::putBinding);
        journalThread.scheduleWithFixedDelay(this::expireBindings, 1, 1, TimeUnit.SECONDS);
    }

    /** Synchronized, so that the journal has the bindings of a key in the order of the table. */
    @SuppressWarnings("ReferenceEquality")
    synchronized Reply applyProposal(Proposal proposal) {
        List<KeyBinding> current = new ArrayList<>();
        List<KeyBinding> stored = new ArrayList<>();
        for (KeyBinding proposed : proposal.bindings()) {
            KeyBinding binding = table.proposeBinding(proposed, proposal.replacedIds());
            current.add(binding);
            if (binding == proposed && binding.lifetimeMillis() > 0) {
                stored.add(binding);
            }
        }
        if (!stored.isEmpty()) {
            journalThread.execute(() -> journal.appendBindings(stored));
        }
        return new Reply(current);
    }

    List<KeyBinding> listBindings() {
        return table.listBindings();
    }

    @Override
    public void close() throws IOException {
        MoreExecutors.shutdownAndAwaitTermination(journalThread, 2, TimeUnit.SECONDS);
        journal.close();
    }

    private void expireBindings() {
        table.evictBindings();
        journal.maintainSegments();
    }
}
