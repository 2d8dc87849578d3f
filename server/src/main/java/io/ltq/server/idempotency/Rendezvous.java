package io.ltq.server.idempotency;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Sets;
import io.ltq.cluster.Member;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns keys to nodes by rendezvous hashing. A key's registrars are the best-scoring nodes of its three best-scoring
 * zones, and with fewer zones also the best of the other nodes. A node without a zone counts as a zone of its own.
 *
 * <p>Invariant: a node gains keys only when another leaves. A <i>registrar id</i> consists of a node's id and zone, so a
 * node that changes its zone leaves and joins. Immutable.
 */
final class Rendezvous {
    static final int REGISTRAR_COUNT = 3;

    /** The keys of a slot have the same registrars, so few nodes of a large cluster gain keys when one leaves. */
    private static final int SLOT_COUNT = 4_096;

    /** Occurs in no node id. */
    private static final char ZONE_SEPARATOR = '@';

    @JsonProperty
    private final Set<String> ids;

    /** The bits of a key that decide its registrars. */
    @JsonProperty
    private final long keyMask;

    private final String[] sortedIds;
    private final long[] seeds;
    private final int[] zoneIndexes;
    private final int zoneCount;

    @JsonCreator
    private Rendezvous(
            @JsonProperty(value = "ids", required = true) Set<String> ids, @JsonProperty("keyMask") long keyMask) {
        this.ids = Set.copyOf(ids);
        this.keyMask = keyMask;
        sortedIds = ids.stream().sorted().toArray(String[]::new);
        seeds = Arrays.stream(sortedIds)
                .mapToLong(id -> HashCommon.murmurHash3((long) parseNodeId(id).hashCode()))
                .toArray();
        Map<String, Integer> indexesByZone = new HashMap<>();
        zoneIndexes = Arrays.stream(sortedIds)
                .map(id -> id.substring(Math.max(0, id.indexOf(ZONE_SEPARATOR))))
                .mapToInt(zone -> indexesByZone.computeIfAbsent(zone, unused -> indexesByZone.size()))
                .toArray();
        zoneCount = indexesByZone.size();
    }

    static Rendezvous of(Set<String> registrarIds) {
        return new Rendezvous(registrarIds, SLOT_COUNT - 1);
    }

    /** Decodes a list of node ids that a version before 0.4.0 has stored, which assigned each key separately. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Rendezvous decodeNodeIds(List<String> nodeIds) {
        return new Rendezvous(Set.copyOf(nodeIds), -1L);
    }

    static String formatId(Member member) {
        return member.zone() == null ? member.nodeId() : member.nodeId() + ZONE_SEPARATOR + member.zone();
    }

    static String parseNodeId(String registrarId) {
        int separatorIndex = registrarId.indexOf(ZONE_SEPARATOR);
        return separatorIndex < 0 ? registrarId : registrarId.substring(0, separatorIndex);
    }

    Set<String> getIds() {
        return ids;
    }

    Rendezvous withIds(Set<String> addedIds) {
        return ids.containsAll(addedIds) ? this : new Rendezvous(Sets.union(ids, addedIds), keyMask);
    }

    /** Returns the ids of the registrars of {@code key}, in an order that is equal on every node. */
    List<String> selectRegistrars(UUID key) {
        return IntStream.range(0, sortedIds.length)
                .filter(index -> isRegistrar(index, key.getMostSignificantBits()))
                .mapToObj(index -> sortedIds[index])
                .toList();
    }

    boolean isRegistrar(String registrarId, UUID key) {
        return isRegistrar(Arrays.binarySearch(sortedIds, registrarId), key.getMostSignificantBits());
    }

    /** Accepts the keys that {@code registrarId} has gained from {@code departedIds}, or all its keys if that is empty. */
    Predicate<UUID> createImportFilter(String registrarId, Set<String> departedIds) {
        Rendezvous former = withIds(departedIds);
        return key -> isRegistrar(registrarId, key) && (departedIds.isEmpty() || !former.isRegistrar(registrarId, key));
    }

    /** Returns one key of each slot that {@code registrarId} would not have if {@code departedIds} were still present. */
    List<UUID> listGainedKeys(String registrarId, Set<String> departedIds) {
        return LongStream.range(0, departedIds.isEmpty() ? 0 : SLOT_COUNT)
                .mapToObj(slot -> new UUID(slot, 0))
                .filter(createImportFilter(registrarId, departedIds))
                .toList();
    }

    /**
     * Returns the other registrars of the keys that {@code registrarId} has gained from {@code departedIds}, or null if one of
     * these keys has lost a majority of its registrars.
     */
    @Nullable
    Set<String> findRemainingRegistrars(String registrarId, Set<String> departedIds) {
        Rendezvous former = withIds(departedIds);
        Set<String> remainingIds = new HashSet<>();
        for (UUID key : listGainedKeys(registrarId, departedIds)) {
            List<String> keyRegistrarIds =
                    former.selectRegistrars(key).stream().filter(ids::contains).toList();
            if (keyRegistrarIds.size() <= REGISTRAR_COUNT / 2) {
                return null;
            }
            remainingIds.addAll(keyRegistrarIds);
        }
        return remainingIds;
    }

    /** Counts the nodes with a higher score, and so rejects most keys after a few of them. */
    private boolean isRegistrar(int index, long keyBits) {
        if (index < 0) {
            return false;
        }
        long score = computeScore(index, keyBits);
        int firstZone = -1;
        int secondZone = -1;
        // A higher node that is not the first of its zone takes one of the positions for which no zone is left.
        int remainingPositionCount = REGISTRAR_COUNT - zoneCount;
        for (int otherIndex = 0; otherIndex < seeds.length; otherIndex++) {
            long otherScore = computeScore(otherIndex, keyBits);
            if (otherScore == score ? otherIndex <= index : otherScore < score) {
                continue;
            }
            int zone = zoneIndexes[otherIndex];
            if (zone == firstZone || zone == secondZone) {
                remainingPositionCount--;
            } else if (firstZone < 0) {
                firstZone = zone;
            } else if (secondZone < 0) {
                secondZone = zone;
            } else {
                return false;
            }
            if (remainingPositionCount <= 0 && (firstZone == zoneIndexes[index] || secondZone == zoneIndexes[index])) {
                return false;
            }
        }
        return true;
    }

    private long computeScore(int index, long keyBits) {
        return HashCommon.murmurHash3((keyBits & keyMask) ^ seeds[index]);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Rendezvous rendezvous && ids.equals(rendezvous.ids) && keyMask == rendezvous.keyMask;
    }

    @Override
    public int hashCode() {
        return ids.hashCode();
    }
}
