package io.ltq.simulator.record;

import io.ltq.simulator.content.PodContent;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The arrivals of the last 20 s, and the exact number at each pod in the last 1,000 ms. Confined to one event loop.
 *
 * <p>All pods share one queue of fixed-size chunks, in which each arrival refers to the previous one at its pod. Memory
 * is thus proportional to the request rate, and growth never copies an arrival, which would stall the event loop.
 */
final class ArrivalHistory {
    record Entry(long arrivalMicros, long document, int user, SocketAddress sender) {}

    static final long WINDOW_MICROS = 1_000_000;

    /** A query of default timeout, the permits that were held at its start, and the time to ask for them. */
    private static final long RETENTION_MICROS = 20_000_000;

    private static final int CHUNK_SIZE = 8_192;
    private static final long NO_SEQUENCE = -1;

    private final List<Chunk> chunks = new ArrayList<>();
    private final Int2IntOpenHashMap windowCountsByPod = new Int2IntOpenHashMap();
    private final Int2LongOpenHashMap latestSequencesByPod = new Int2LongOpenHashMap();
    private long firstSequence;
    private long windowSequence;
    private long nextSequence;

    ArrivalHistory() {
        latestSequencesByPod.defaultReturnValue(NO_SEQUENCE);
    }

    /** Returns the pod's count in the window, including this arrival. {@code nowMicros} must never decrease. */
    int addArrival(long document, int user, SocketAddress sender, long nowMicros) {
        advanceWindow(nowMicros);
        int index = getIndex(nextSequence);
        if (index == 0) {
            appendChunk(nowMicros);
        }
        int pod = PodContent.getPod(document);
        Chunk chunk = getChunk(nextSequence);
        chunk.arrivalMicros[index] = nowMicros;
        chunk.documents[index] = document;
        chunk.users[index] = user;
        chunk.senders[index] = sender;
        chunk.previousSequences[index] = latestSequencesByPod.put(pod, nextSequence++);
        return windowCountsByPod.addTo(pod, 1) + 1;
    }

    /** Returns the retained arrivals at {@code pod} from {@code startMicros} on, oldest first. */
    List<Entry> listArrivals(int pod, long startMicros) {
        List<Entry> entries = new ArrayList<>();
        long sequence = latestSequencesByPod.get(pod);
        while (sequence >= firstSequence) {
            Chunk chunk = getChunk(sequence);
            int index = getIndex(sequence);
            if (chunk.arrivalMicros[index] < startMicros) {
                break;
            }
            entries.add(new Entry(
                    chunk.arrivalMicros[index], chunk.documents[index], chunk.users[index], chunk.senders[index]));
            sequence = chunk.previousSequences[index];
        }
        Collections.reverse(entries);
        return entries;
    }

    private void advanceWindow(long nowMicros) {
        for (; windowSequence < nextSequence; windowSequence++) {
            Chunk chunk = getChunk(windowSequence);
            int index = getIndex(windowSequence);
            if (nowMicros - chunk.arrivalMicros[index] < WINDOW_MICROS) {
                return;
            }
            int pod = PodContent.getPod(chunk.documents[index]);
            if (windowCountsByPod.addTo(pod, -1) == 1) {
                windowCountsByPod.remove(pod);
            }
        }
    }

    /** Reuses the oldest chunk once it has expired, so that the collector has nothing to copy at a steady rate. */
    private void appendChunk(long nowMicros) {
        if (chunks.isEmpty() || nowMicros - chunks.get(0).arrivalMicros[CHUNK_SIZE - 1] < RETENTION_MICROS) {
            chunks.add(new Chunk());
        } else {
            chunks.add(chunks.remove(0));
            firstSequence += CHUNK_SIZE;
        }
    }

    private Chunk getChunk(long sequence) {
        return chunks.get((int) ((sequence - firstSequence) / CHUNK_SIZE));
    }

    private static int getIndex(long sequence) {
        return (int) (sequence % CHUNK_SIZE);
    }

    private static final class Chunk {
        final long[] arrivalMicros = new long[CHUNK_SIZE];
        final long[] documents = new long[CHUNK_SIZE];
        final long[] previousSequences = new long[CHUNK_SIZE];
        final int[] users = new int[CHUNK_SIZE];
        final SocketAddress[] senders = new SocketAddress[CHUNK_SIZE];
    }
}
