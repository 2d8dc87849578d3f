package io.ltq.server.idempotency;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.ltq.cluster.Member;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of which one registrar has every binding, and which it may therefore call new. Guarded by its {@link Registrar}.
 *
 * <p>The registrar has <i>caught up</i> when it has imported from every other member, each of which had the same member
 * list by then. From there on it covers a key for as long as it is the key's registrar without interruption. A start or
 * a removal from the cluster leaves it with no key.
 *
 * <p>Imports find nothing of a key whose registrars are all absent, as while a whole cluster starts. Their member list
 * is then kept as a <i>gap</i>, and such a key is covered only if its first use cannot have preceded the gap. If two of three
 * are absent, the third may just have missed a binding, which only a strict proposal takes into account.
 *
 * <p>A registrar that runs but has {@link MissedImports} counts as absent too, since it never received its keys. A joining
 * node adopts the missed sources of the nodes from which it imports.
 */
final class Coverage {
    /** The import from {@code source}, which has already supplied this node's keys among {@code importedIds}. */
    record Import(Member source, List<Member> members, Set<String> importedIds, long departureCount) {}

    private record Gap(Set<String> nodeIds, long startedAtNanos) {}

    private final Member self;
    private final TimeSource time;

    /** For each member, the ids of all nodes that have been members since the last import from it. */
    private final Map<Member, Set<String>> idsSinceImport = new HashMap<>();

    private final MissedImports missedImports;
    private final List<Gap> gaps = new ArrayList<>();
    private List<Member> members = List.of();
    private Set<String> memberIds = Set.of();
    private long departureCount;

    /** The ids of all nodes that have been members since this node last joined or caught up; empty while it is no member. */
    private final Set<String> idsSinceCatchUp = new HashSet<>();

    /** Whether a catch-up has ended since this node last joined. Any thread may read it. */
    private volatile boolean hasCaughtUp;

    /** The member lists that the next catch-up examines for gaps, the latest first. */
    private List<Set<String>> formerIdLists;

    /** When the catch-up in progress started; null if there is none. */
    private @Nullable Long catchUpStartNanos;

    /** {@code storedIdLists} is the last result of {@link #completeCatchUp} in an earlier process. */
    Coverage(Member self, List<Set<String>> storedIdLists, TimeSource time) {
        this.self = self;
        this.time = time;
        formerIdLists = storedIdLists;
        missedImports = new MissedImports(self.nodeId(), time);
    }

    void updateMembers(List<Member> newMembers) {
        if (newMembers.equals(members)) {
            return;
        }
        if (!newMembers.containsAll(members)) {
            departureCount++;
        }
        if (!hasCaughtUp) {
            Stream.concat(members.stream(), newMembers.stream())
                    .filter(member -> !idsSinceImport.containsKey(member))
                    .map(Member::nodeId)
                    .forEach(this::expectImport);
        }
        members = newMembers;
        memberIds = members.stream().map(Member::nodeId).collect(Collectors.toUnmodifiableSet());
        if (!members.contains(self)) {
            idsSinceImport.clear();
            idsSinceCatchUp.clear();
            hasCaughtUp = false;
            catchUpStartNanos = null;
            return;
        }
        idsSinceImport.keySet().retainAll(members);
        idsSinceImport.values().forEach(ids -> ids.addAll(memberIds));
        missedImports.retainReports(memberIds);
        if (idsSinceCatchUp.isEmpty() && !formerIdLists.isEmpty()) {
            // The last members that this node knew may have continued without it, and have left since.
            formerIdLists.get(0).forEach(this::expectImport);
        }
        idsSinceCatchUp.addAll(memberIds);
        if (catchUpStartNanos == null) {
            catchUpStartNanos = time.getNanos();
        }
    }

    private void expectImport(String sourceId) {
        if (!sourceId.equals(self.nodeId())) {
            missedImports.addSource(sourceId, 0);
        }
    }

    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    Map<String, Long> reportMissedSources() {
        return missedImports.createReport(KeyRegistry.MAX_PROPOSAL_AGE);
    }

    List<Member> getMembers() {
        return members;
    }

    Set<String> getMemberIds() {
        return memberIds;
    }

    /** Returns whether this node has every binding of {@code key} that was made within the last {@code maxAge}. */
    boolean coversKey(UUID key, Duration maxAge, boolean isStrict) {
        return hasCaughtUp
                && Rendezvous.isRegistrar(self.nodeId(), key, idsSinceCatchUp)
                && gaps.stream()
                        .filter(gap -> time.getNanos() - gap.startedAtNanos() < maxAge.toNanos())
                        .map(gap -> Set.copyOf(Rendezvous.selectRegistrars(key, gap.nodeIds())))
                        .noneMatch(formerIds -> countAbsentNodes(formerIds, maxAge)
                                > (isStrict ? formerIds.size() / 2 : formerIds.size() - 1));
    }

    List<Import> listPendingImports() {
        return members.stream()
                .filter(member ->
                        !member.equals(self) && !memberIds.equals(idsSinceImport.get(member)) && members.contains(self))
                .map(member -> new Import(
                        member, members, Set.copyOf(idsSinceImport.getOrDefault(member, Set.of())), departureCount))
                .toList();
    }

    /** Returns the ids of the members for which the catch-up in progress waits. */
    List<String> listAwaitedSourceIds() {
        return catchUpStartNanos == null
                ? List.of()
                : listPendingImports().stream()
                        .map(pending -> pending.source().nodeId())
                        .toList();
    }

    /** A departure since the start of {@code completed} has given this node keys for which it did not ask. */
    void recordImport(Import completed, Map<String, Long> missedSourceAgesMillis) {
        if (completed.departureCount() != departureCount) {
            return;
        }
        idsSinceImport.put(completed.source(), new HashSet<>(memberIds));
        missedImports.recordReport(completed.source().nodeId(), missedSourceAgesMillis);
        missedImports.removeSource(completed.source().nodeId());
        if (!hasCaughtUp) {
            Set<String> importedIds = listImportedIds();
            Maps.filterKeys(missedSourceAgesMillis, sourceId -> !importedIds.contains(sourceId))
                    .forEach(missedImports::addSource);
        }
    }

    /** Ends the catch-up in progress if it is due, and returns the member lists to store then, else null. */
    @Nullable
    List<Set<String>> completeCatchUp() {
        long nowNanos = time.getNanos();
        if (catchUpStartNanos == null
                || (!listPendingImports().isEmpty()
                        && nowNanos - catchUpStartNanos < KeyRegistry.ASSUMED_KEY_AGE.toNanos())) {
            return null;
        }
        catchUpStartNanos = null;
        if (!hasCaughtUp) {
            Set<String> missedIds = missedImports.listSourceIds(self.nodeId(), KeyRegistry.MAX_PROPOSAL_AGE);
            gaps.add(new Gap(Set.copyOf(Sets.union(idsSinceCatchUp, missedIds)), nowNanos));
        }
        hasCaughtUp = true;
        idsSinceCatchUp.clear();
        idsSinceCatchUp.addAll(memberIds);
        formerIdLists.forEach(nodeIds -> gaps.add(new Gap(nodeIds, nowNanos)));
        formerIdLists = List.of(memberIds);
        gaps.removeIf(gap -> nowNanos - gap.startedAtNanos() > KeyRegistry.MAX_PROPOSAL_AGE.toNanos()
                || countAbsentNodes(gap.nodeIds(), KeyRegistry.MAX_PROPOSAL_AGE)
                        <= Math.min(Rendezvous.REGISTRAR_COUNT, gap.nodeIds().size()) / 2);
        List<Set<String>> idLists = new ArrayList<>(formerIdLists);
        gaps.forEach(gap -> idLists.add(gap.nodeIds()));
        return idLists.stream().distinct().toList();
    }

    /** Counts the {@code nodeIds} that may not have supplied all their bindings of the last {@code maxAge}. */
    private int countAbsentNodes(Set<String> nodeIds, Duration maxAge) {
        Set<String> presentIds = listImportedIds();
        boolean hasChanged = true;
        // Absence is transitive: a registrar's missed source may run, but have missed sources itself.
        while (hasChanged) {
            hasChanged =
                    presentIds.removeIf(nodeId -> !presentIds.containsAll(missedImports.listSourceIds(nodeId, maxAge)));
        }
        return Sets.difference(nodeIds, presentIds).size();
    }

    /** Returns the ids of this node and of the members from which it has imported. */
    private Set<String> listImportedIds() {
        return Stream.concat(Stream.of(self), idsSinceImport.keySet().stream())
                .map(Member::nodeId)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
