package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.ltq.api.Reason;
import io.ltq.engine.spi.TimeSource;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pauses that pods have asked of this process or of its peers, so that a pause outlasts a change of its pod's owner.
 * Thread-safe.
 */
public final class SharedPauses {
    public static final long MAX_PAUSE_NANOS = MINUTES.toNanos(10);

    // Beyond these limits, only the pod's current owner keeps a pause.
    private static final int MAX_PAUSE_COUNT = 10_000;
    private static final int MAX_TARGET_LENGTH = 1024;

    /** A credential at a pod, identified by its user and the hash code of its scope; or the whole pod, if {@code user} is null. */
    public record Target(String podKey, @Nullable String user, int scopeHash) {
        public static Target ofPod(String podKey) {
            return new Target(podKey, null, 0);
        }
    }

    /** {@code isStorageRoot} is whether the pod was discovered, so that another owner may not know it. */
    public record Pause(Target target, Reason reason, boolean isStorageRoot, long remainingNanos) {
        public Pause withRemainingNanos(long nanos) {
            return new Pause(target, reason, isStorageRoot, nanos);
        }
    }

    private record Entry(Pause pause, long endNanos, long sequenceNumber, boolean isOwn) {}

    private final TimeSource timeSource;
    private final Map<Target, Entry> entriesByTarget = new ConcurrentHashMap<>();
    private final Map<String, Integer> entryCountsByStorageRoot = new ConcurrentHashMap<>();
    private final NavigableMap<Long, Entry> entriesBySequenceNumber = new TreeMap<>();
    private long lastSequenceNumber;

    public SharedPauses(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    /** Adds a pause that a pod has asked of this process. */
    public void addOwnPause(Pause pause) {
        addPause(pause, true);
    }

    public void addPeerPause(Pause pause) {
        addPause(pause, false);
    }

    public boolean isEmpty() {
        return entriesByTarget.isEmpty();
    }

    /** Returns what remains of the pause of {@code target}, or null. */
    public @Nullable Pause findPause(Target target) {
        Entry entry = entriesByTarget.get(target);
        return entry == null ? null : findRemainder(entry);
    }

    public boolean hasStorageRoot(String podKey) {
        return entryCountsByStorageRoot.containsKey(podKey);
    }

    /**
     * Passes the pauses that a peer lacks to {@code consumer}: all of them at first, and then this process's new ones.
     *
     * @param sequenceNumber -1, or what the previous call for that peer returned
     */
    public synchronized long exportPauses(long sequenceNumber, Consumer<Pause> consumer) {
        for (Entry entry :
                entriesBySequenceNumber.tailMap(sequenceNumber, false).values()) {
            Pause remainder = findRemainder(entry);
            if (remainder != null && (entry.isOwn() || sequenceNumber < 0)) {
                consumer.accept(remainder);
            }
        }
        return lastSequenceNumber;
    }

    /** Frees the oldest pauses as far as they have ended or exceed the limit. Call it periodically. */
    public void removeEndedPauses() {
        if (!isEmpty()) {
            removeOldestEntries();
        }
    }

    private synchronized void addPause(Pause pause, boolean isOwn) {
        Target target = pause.target();
        long endNanos = timeSource.getNanos() + Math.min(pause.remainingNanos(), MAX_PAUSE_NANOS);
        Entry previous = entriesByTarget.get(target);
        if (target.podKey().length() + String.valueOf(target.user()).length() > MAX_TARGET_LENGTH
                || (previous != null && previous.endNanos() - endNanos >= 0)) {
            return;
        }
        Entry entry = new Entry(pause, endNanos, ++lastSequenceNumber, isOwn);
        entriesByTarget.put(target, entry);
        entriesBySequenceNumber.put(entry.sequenceNumber(), entry);
        countStorageRoot(pause, 1);
        if (previous != null) {
            removeEntry(previous);
        }
        removeOldestEntries();
    }

    private synchronized void removeOldestEntries() {
        while (!entriesBySequenceNumber.isEmpty()) {
            Entry oldest = entriesBySequenceNumber.firstEntry().getValue();
            if (entriesBySequenceNumber.size() <= MAX_PAUSE_COUNT && findRemainder(oldest) != null) {
                return;
            }
            removeEntry(oldest);
        }
    }

    private void removeEntry(Entry entry) {
        entriesBySequenceNumber.remove(entry.sequenceNumber());
        entriesByTarget.remove(entry.pause().target(), entry);
        countStorageRoot(entry.pause(), -1);
    }

    private void countStorageRoot(Pause pause, int difference) {
        if (pause.isStorageRoot()) {
            entryCountsByStorageRoot.merge(
                    pause.target().podKey(), difference, (count, added) -> count + added == 0 ? null : count + added);
        }
    }

    private @Nullable Pause findRemainder(Entry entry) {
        long remainingNanos = entry.endNanos() - timeSource.getNanos();
        return remainingNanos > 0 ? entry.pause().withRemainingNanos(remainingNanos) : null;
    }
}
