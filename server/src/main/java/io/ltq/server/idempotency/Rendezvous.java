package io.ltq.server.idempotency;

import com.google.common.collect.Ordering;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/** Assigns keys to nodes by rendezvous hashing, so a node gains keys only when another leaves. */
final class Rendezvous {
    static final int REGISTRAR_COUNT = 3;

    private Rendezvous() {}

    /** Returns the ids of the registrars of {@code key} among {@code nodeIds}, in an order that is equal on every node. */
    static List<String> selectRegistrars(UUID key, Collection<String> nodeIds) {
        Comparator<String> byScore = Comparator.comparingLong(nodeId -> computeScore(key, nodeId));
        return Ordering.from(byScore.thenComparing(Comparator.naturalOrder())).greatestOf(nodeIds, REGISTRAR_COUNT);
    }

    /** Equals a search in {@link #selectRegistrars}, but rejects most keys after a few of {@code nodeIds}. */
    static boolean isRegistrar(String nodeId, UUID key, Collection<String> nodeIds) {
        long score = computeScore(key, nodeId);
        int higherCount = 0;
        for (String otherId : nodeIds) {
            long otherScore = computeScore(key, otherId);
            boolean isHigher = otherScore == score ? otherId.compareTo(nodeId) > 0 : otherScore > score;
            if (isHigher && ++higherCount == REGISTRAR_COUNT) {
                return false;
            }
        }
        return nodeIds.contains(nodeId);
    }

    private static long computeScore(UUID key, String nodeId) {
        return HashCommon.murmurHash3(key.getMostSignificantBits() ^ HashCommon.murmurHash3((long) nodeId.hashCode()));
    }
}
