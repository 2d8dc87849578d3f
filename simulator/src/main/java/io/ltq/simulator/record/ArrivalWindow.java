package io.ltq.simulator.record;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The exact number of arrivals at each pod in the last 1,000 ms. All pods share one ring buffer, so memory is
 * proportional to the request rate and independent of the pod count. Confined to one event loop.
 */
final class ArrivalWindow {
    private static final long WINDOW_MICROS = 1_000_000;

    private final Int2IntOpenHashMap countsByPod = new Int2IntOpenHashMap();
    private long[] arrivalMicros = new long[1024];
    private int[] pods = new int[1024];
    private SocketAddress[] senders = new SocketAddress[1024];
    private long headSequence;
    private long tailSequence;

    /** Returns the pod's count, including this arrival. {@code nowMicros} must never decrease. */
    int addArrival(int pod, SocketAddress sender, long nowMicros) {
        while (headSequence < tailSequence && nowMicros - arrivalMicros[getIndex(headSequence)] >= WINDOW_MICROS) {
            int expiredPod = pods[getIndex(headSequence++)];
            if (countsByPod.addTo(expiredPod, -1) == 1) {
                countsByPod.remove(expiredPod);
            }
        }
        if (tailSequence - headSequence == pods.length) {
            doubleCapacity();
        }
        int index = getIndex(tailSequence++);
        arrivalMicros[index] = nowMicros;
        pods[index] = pod;
        senders[index] = sender;
        return countsByPod.addTo(pod, 1) + 1;
    }

    List<Long> listArrivalMicros(int pod) {
        return mapArrivals(pod, index -> arrivalMicros[index]);
    }

    List<String> listSenders(int pod) {
        return mapArrivals(pod, index -> String.valueOf(senders[index]));
    }

    /** Scans the whole window. */
    private <T> List<T> mapArrivals(int pod, IntFunction<T> mapIndex) {
        List<T> arrivals = new ArrayList<>();
        for (long sequence = headSequence; sequence < tailSequence; sequence++) {
            if (pods[getIndex(sequence)] == pod) {
                arrivals.add(mapIndex.apply(getIndex(sequence)));
            }
        }
        return arrivals;
    }

    private int getIndex(long sequence) {
        return (int) (sequence & (pods.length - 1));
    }

    /** Repeats the contents, so that every sequence number finds its entry under the longer mask. */
    private void doubleCapacity() {
        int capacity = pods.length;
        pods = Arrays.copyOf(pods, capacity * 2);
        arrivalMicros = Arrays.copyOf(arrivalMicros, capacity * 2);
        senders = Arrays.copyOf(senders, capacity * 2);
        System.arraycopy(senders, 0, senders, capacity, capacity);
        System.arraycopy(pods, 0, pods, capacity, capacity);
        System.arraycopy(arrivalMicros, 0, arrivalMicros, capacity, capacity);
    }
}
