package io.ltq.server.http;

import io.ltq.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the responses of one event loop hold: unsent bytes, and objects such as ended queries. An object counts
 * once however many connections hold it, and each connection has a small allowance.
 *
 * <p>Beyond the limit, slow connections close, the largest first. If that does not suffice, a further object is refused, so
 * that no fast reader is cut for a later one. If the excess is no new object, the connection with the most unsent bytes
 * closes. One connection alone is never closed or refused. Decoded rows have a {@link RowBudget}. Confined to its event loop.
 */
final class ResponseBudget {
    private static final int ALLOWANCE_BYTES = 4 * ResponsePump.CHUNK_BYTES;
    static final long MIN_FAST_BYTES_PER_SECOND = 1 << 20;
    private static final long MIN_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class HeldObject {
        final Object object;
        final long byteCount;
        int holderCount;

        HeldObject(Object object, long byteCount) {
            this.object = object;
            this.byteCount = byteCount;
        }
    }

    private final MemoryAccount memory;
    private final Runnable evictionListener;
    private final LongSupplier nanoClock;
    private final RowBudget rows;
    private final IdentityHashMap<Object, HeldObject> heldObjects = new IdentityHashMap<>();

    /** The connections that hold more than their allowance, oldest first. */
    private final Set<Connection> largeConnections = new LinkedHashSet<>();

    ResponseBudget(MemoryAccount memory, MemoryAccount rowMemory, Runnable evictionListener, LongSupplier nanoClock) {
        this.memory = memory;
        this.evictionListener = evictionListener;
        this.nanoClock = nanoClock;
        rows = new RowBudget(rowMemory, nanoClock);
    }

    /** {@code sentBytes} returns the running total of the bytes that the client has been sent. */
    Connection openConnection(LongSupplier sentBytes, Runnable closeAction) {
        return new Connection(sentBytes, closeAction);
    }

    private boolean isExceeded() {
        return !memory.hasRoom(0) && largeConnections.size() > 1;
    }

    private void evictSlowConnections() {
        while (isExceeded()) {
            List<Connection> slowConnections =
                    largeConnections.stream().filter(Connection::isSlow).toList();
            if (slowConnections.isEmpty()) {
                return;
            }
            Collections.max(slowConnections, Comparator.comparingLong(Connection::getHeldBytes))
                    .evictConnection();
        }
    }

    private void evictConnections() {
        evictSlowConnections();
        while (isExceeded()) {
            Collections.max(largeConnections, Comparator.comparingLong(Connection::getExcessBytes))
                    .evictConnection();
        }
    }

    final class Connection {
        private final LongSupplier sentBytes;
        private final Runnable closeAction;
        private final List<HeldObject> objects = new ArrayList<>();
        private Runnable rowDiscardAction = () -> {};
        private long ownBytes;
        private boolean isEvicted;
        private long sampledAtNanos;
        private long sampledSentBytes;
        private boolean wasSlow;
        private boolean isSamplingPaused;

        private Connection(LongSupplier sentBytes, Runnable closeAction) {
            this.sentBytes = sentBytes;
            this.closeAction = closeAction;
        }

        /** Returns the action that releases the bytes. */
        Runnable chargeBytes(long byteCount) {
            addOwnBytes(byteCount);
            if (ownBytes > ALLOWANCE_BYTES) {
                evictConnections();
            }
            return () -> addOwnBytes(-byteCount);
        }

        /** Returns the action that releases {@code object}, or null if there is no room for it. */
        @Nullable
        Runnable tryChargeObject(Object object, long byteCount) {
            if (isEvicted || byteCount <= ALLOWANCE_BYTES) {
                return chargeBytes(byteCount);
            }
            HeldObject held = heldObjects.computeIfAbsent(object, key -> new HeldObject(key, byteCount));
            boolean isNew = held.holderCount++ == 0;
            memory.addUsage(isNew ? held.byteCount : 0);
            objects.add(held);
            updateMembership();
            evictSlowConnections();
            if (isNew && isExceeded()) {
                releaseObject(held);
                return null;
            }
            evictConnections();
            return () -> releaseObject(held);
        }

        /**
         * Charges the objects of the one row that this connection is sending, and returns the action that releases them.
         *
         * @param discardAction drops and releases the row at an eviction. The close event comes only after the loop has
         *     served all ready connections, each of which may decode another row
         */
        Runnable chargeDecodedObjects(Map<Object, Long> bytesByObject, Runnable discardAction) {
            if (isEvicted) {
                discardAction.run();
                return () -> {};
            }
            rowDiscardAction = discardAction;
            return rows.chargeRow(bytesByObject, sentBytes, this::evictConnection);
        }

        private void releaseObject(HeldObject held) {
            if (objects.remove(held) && --held.holderCount == 0) {
                heldObjects.remove(held.object);
                memory.addUsage(-held.byteCount);
            }
            updateMembership();
        }

        private void addOwnBytes(long byteCount) {
            long earlierExcess = getExcessBytes();
            ownBytes += byteCount;
            if (getExcessBytes() != earlierExcess) {
                memory.addUsage(getExcessBytes() - earlierExcess);
                updateMembership();
            }
        }

        private void updateMembership() {
            if (getExcessBytes() == 0 && objects.isEmpty()) {
                largeConnections.remove(this);
            } else if (largeConnections.add(this)) {
                startSample(false);
            }
        }

        /** While paused, the client waits for this node, and so is not slow. */
        void setSamplingPaused(boolean isPaused) {
            isSamplingPaused = isPaused;
            startSample(false);
        }

        private boolean isSlow() {
            long elapsedNanos = nanoClock.getAsLong() - sampledAtNanos;
            if (elapsedNanos >= MIN_SAMPLE_NANOS && !isSamplingPaused) {
                startSample(1e9 * (double) (sentBytes.getAsLong() - sampledSentBytes) / (double) elapsedNanos
                        < MIN_FAST_BYTES_PER_SECOND);
            }
            return wasSlow;
        }

        private void startSample(boolean isLastSampleSlow) {
            wasSlow = isLastSampleSlow;
            sampledAtNanos = nanoClock.getAsLong();
            sampledSentBytes = sentBytes.getAsLong();
        }

        private void evictConnection() {
            memory.addUsage(-getExcessBytes());
            isEvicted = true;
            List.copyOf(objects).forEach(this::releaseObject);
            largeConnections.remove(this);
            rowDiscardAction.run();
            evictionListener.run();
            closeAction.run();
        }

        private long getHeldBytes() {
            return getExcessBytes()
                    + objects.stream().mapToLong(held -> held.byteCount).sum();
        }

        private long getExcessBytes() {
            return isEvicted ? 0 : Math.max(0, ownBytes - ALLOWANCE_BYTES);
        }
    }
}
