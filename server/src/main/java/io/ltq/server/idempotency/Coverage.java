package io.ltq.server.idempotency;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.ltq.cluster.Member;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
 * a removal from the cluster leaves it with no key. Another node's departure needs new imports only if it gives this node keys.
 *
 * <p>Those imports ask only the two remaining registrars of each gained key, so a departure costs a bounded number of calls
 * in a cluster of any size. The other members matter if a key has lost two registrars, or if one of the two is not
 * {@linkplain #isAuthoritative authoritative}: the binding may then lie on a node that a joining one has displaced.
 *
 * <p>Imports find nothing of a key whose registrars are all absent, as while a whole cluster starts. Their member list
 * is then kept as a <i>gap</i>, and such a key is covered only if its first use cannot have preceded the gap. If two of three
 * are absent, the third may just have missed a binding, which only a strict proposal takes into account.
 *
 * <p>A registrar that runs but has {@link MissedImports} counts as absent too, since it never received its keys. A joining
 * node adopts the missed sources of the nodes from which it imports.
 */
final class Coverage {
    /** The import from {@code source}; see {@link RegistrarCalls.PageRequest}. */
    record Import(Member source, long memberFingerprint, Set<String> departedIds, long departureCount) {}

    private record Gap(Rendezvous nodes, long startedAtNanos) {}

    private final Member self;
    private final String selfId;
    private final TimeSource time;

    /** For each member from which this node has imported, the registrar ids of the nodes that have left since. */
    private final Map<Member, Set<String>> departedIdsBySource = new HashMap<>();

    private final Set<Member> pendingSources = new LinkedHashSet<>();

    /** The pending sources that are not asked, and count as imported once all others have replied as authoritative. */
    private final Set<Member> reserveSources = new HashSet<>();

    /** Whether the pending imports, until the last has ended, need every member. */
    private boolean needsAllSources;

    private final MissedImports missedImports;
    private final List<Gap> gaps = new ArrayList<>();
    private MemberSet members = MemberSet.EMPTY;
    private long departureCount;

    /** All nodes that have been members since this node last joined or caught up; empty while it is no member. */
    private Rendezvous nodesSinceCatchUp = MemberSet.EMPTY.rendezvous();

    /** Whether a catch-up has ended since this node last joined. Any thread may read it. */
    private volatile boolean hasCaughtUp;

    /** The member lists that the next catch-up examines for gaps, the latest first. */
    private List<Rendezvous> formerIdLists;

    /** When the catch-up in progress started; null if there is none. */
    private @Nullable Long catchUpStartNanos;

    /** {@code storedIdLists} is the last result of {@link #completeCatchUp} in an earlier process. */
    Coverage(Member self, List<Rendezvous> storedIdLists, TimeSource time) {
        this.self = self;
        selfId = Rendezvous.formatId(self);
        this.time = time;
        formerIdLists = storedIdLists;
        missedImports = new MissedImports(self.nodeId(), time);
    }

    /** Adopts and returns {@code currentMembers}. */
    MemberSet updateMembers(List<Member> currentMembers) {
        MemberSet previous = members;
        if (!previous.members().equals(currentMembers)) {
            members = MemberSet.of(currentMembers);
            applyChange(previous);
        }
        return members;
    }

    private void applyChange(MemberSet previous) {
        if (!previous.members().stream().allMatch(members::contains)) {
            departureCount++;
        }
        if (!hasCaughtUp) {
            Stream.concat(previous.members().stream(), members.members().stream())
                    .filter(member -> !departedIdsBySource.containsKey(member))
                    .map(Rendezvous::formatId)
                    .forEach(this::expectImport);
        }
        pendingSources.clear();
        reserveSources.clear();
        if (!members.contains(self)) {
            departedIdsBySource.clear();
            nodesSinceCatchUp = MemberSet.EMPTY.rendezvous();
            hasCaughtUp = false;
            catchUpStartNanos = null;
            return;
        }
        missedImports.retainReports(
                members.members().stream().map(Member::nodeId).collect(Collectors.toSet()));
        updateSources(previous.rendezvous().getIds());
        if (nodesSinceCatchUp.getIds().isEmpty() && !formerIdLists.isEmpty()) {
            // The last members that this node knew may have continued without it, and have left since.
            formerIdLists.get(0).getIds().forEach(this::expectImport);
        }
        nodesSinceCatchUp = nodesSinceCatchUp.withIds(members.rendezvous().getIds());
        if (catchUpStartNanos == null) {
            catchUpStartNanos = time.getNanos();
        }
    }

    /**
     * A source that has reported missed sources is asked again after any departure, since it may have imported from the
     * departed node in the meantime. Most sources have equal departures, which are examined once.
     */
    private void updateSources(Set<String> previousIds) {
        departedIdsBySource.keySet().removeIf(source -> !members.contains(source));
        Map<Set<String>, Set<String>> updatedIds = new HashMap<>();
        Map<Set<String>, Boolean> gains = new HashMap<>();
        departedIdsBySource.replaceAll((source, earlierIds) -> {
            Set<String> departedIds = updatedIds.computeIfAbsent(
                    earlierIds,
                    ids -> Sets.difference(
                                    Sets.union(ids, previousIds),
                                    members.rendezvous().getIds())
                            .immutableCopy());
            boolean needsImport = !departedIds.isEmpty()
                    && (gains.computeIfAbsent(
                                    departedIds,
                                    ids -> !members.rendezvous()
                                            .listGainedKeys(selfId, ids)
                                            .isEmpty())
                            || hasMissedSources(source));
            return needsImport ? departedIds : Set.of();
        });
        for (Member member : members.members()) {
            Set<String> departedIds = departedIdsBySource.get(member);
            if (!member.equals(self) && (departedIds == null || !departedIds.isEmpty())) {
                pendingSources.add(member);
            }
        }
        selectReserveSources(Set.copyOf(departedIdsBySource.values()));
    }

    private void selectReserveSources(Set<Set<String>> departedIdSets) {
        Set<String> departedIds = departedIdSets.stream().flatMap(Set::stream).collect(Collectors.toSet());
        Set<String> remainingIds = hasCaughtUp && !needsAllSources
                ? members.rendezvous().findRemainingRegistrars(selfId, departedIds)
                : null;
        needsAllSources = remainingIds == null;
        if (remainingIds != null) {
            pendingSources.stream()
                    .filter(source -> departedIdsBySource.containsKey(source)
                            && !remainingIds.contains(Rendezvous.formatId(source))
                            && !hasMissedSources(source))
                    .forEach(reserveSources::add);
        }
        releaseReserveSources();
    }

    private void releaseReserveSources() {
        if (pendingSources.size() == reserveSources.size()) {
            reserveSources.forEach(source -> departedIdsBySource.put(source, Set.of()));
            pendingSources.clear();
            reserveSources.clear();
            needsAllSources = false;
        }
    }

    private boolean hasMissedSources(Member member) {
        return !missedImports
                .listSourceIds(member.nodeId(), KeyRegistry.MAX_PROPOSAL_AGE)
                .isEmpty();
    }

    private void expectImport(String sourceId) {
        if (!Rendezvous.parseNodeId(sourceId).equals(self.nodeId())) {
            missedImports.addSource(sourceId, 0);
        }
    }

    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Returns whether this node has imported every binding of its keys, apart from those that their other registrars hold. */
    boolean isAuthoritative() {
        return hasCaughtUp
                && !needsAllSources
                && departedIdsBySource.keySet().containsAll(pendingSources)
                && !hasMissedSources(self);
    }

    Map<String, Long> reportMissedSources() {
        return missedImports.createReport(KeyRegistry.MAX_PROPOSAL_AGE);
    }

    /** Returns whether this node has every binding of {@code key} that was made within the last {@code maxAge}. */
    boolean coversKey(UUID key, Duration maxAge, boolean isStrict) {
        return hasCaughtUp
                && nodesSinceCatchUp.isRegistrar(selfId, key)
                && gaps.stream()
                        .filter(gap -> time.getNanos() - gap.startedAtNanos() < maxAge.toNanos())
                        .map(gap -> gap.nodes().selectRegistrars(key))
                        .noneMatch(formerIds -> countAbsentNodes(formerIds, maxAge)
                                > (isStrict ? formerIds.size() / 2 : formerIds.size() - 1));
    }

    List<Import> listPendingImports() {
        return pendingSources.stream()
                .filter(source -> !reserveSources.contains(source))
                .map(source -> new Import(
                        source,
                        members.fingerprint(),
                        departedIdsBySource.getOrDefault(source, Set.of()),
                        departureCount))
                .toList();
    }

    /** Returns the ids of the members for which the catch-up in progress waits. */
    List<String> listAwaitedSourceIds() {
        return catchUpStartNanos == null
                ? List.of()
                : pendingSources.stream().map(Member::nodeId).toList();
    }

    /** A departure since the start of {@code completed} has given this node keys for which it did not ask. */
    void recordImport(Import completed, Map<String, Long> missedSourceAgesMillis, boolean isSourceAuthoritative) {
        if (completed.departureCount() != departureCount) {
            return;
        }
        departedIdsBySource.put(completed.source(), Set.of());
        pendingSources.remove(completed.source());
        reserveSources.remove(completed.source());
        if (!isSourceAuthoritative && !reserveSources.isEmpty()) {
            needsAllSources = true;
            reserveSources.clear();
        }
        releaseReserveSources();
        missedImports.recordReport(completed.source().nodeId(), missedSourceAgesMillis);
        missedImports.removeSource(completed.source().nodeId());
        if (!hasCaughtUp) {
            Set<String> importedIds = listImportedIds();
            Maps.filterKeys(missedSourceAgesMillis, sourceId -> !importedIds.contains(Rendezvous.parseNodeId(sourceId)))
                    .forEach(missedImports::addSource);
        }
    }

    /** Ends the catch-up in progress if it is due, and returns the member lists to store then, else null. */
    @Nullable
    List<Rendezvous> completeCatchUp() {
        long nowNanos = time.getNanos();
        if (catchUpStartNanos == null
                || (!pendingSources.isEmpty()
                        && nowNanos - catchUpStartNanos < KeyRegistry.ASSUMED_KEY_AGE.toNanos())) {
            return null;
        }
        catchUpStartNanos = null;
        if (!hasCaughtUp) {
            Set<String> missedIds = missedImports.listSourceIds(self.nodeId(), KeyRegistry.MAX_PROPOSAL_AGE);
            gaps.add(new Gap(nodesSinceCatchUp.withIds(missedIds), nowNanos));
        }
        hasCaughtUp = true;
        nodesSinceCatchUp = members.rendezvous();
        formerIdLists.forEach(nodes -> gaps.add(new Gap(nodes, nowNanos)));
        formerIdLists = List.of(members.rendezvous());
        gaps.removeIf(gap -> nowNanos - gap.startedAtNanos() > KeyRegistry.MAX_PROPOSAL_AGE.toNanos()
                || countAbsentNodes(gap.nodes().getIds(), KeyRegistry.MAX_PROPOSAL_AGE)
                        <= Math.min(
                                        Rendezvous.REGISTRAR_COUNT,
                                        gap.nodes().getIds().size())
                                / 2);
        List<Rendezvous> idLists = new ArrayList<>(formerIdLists);
        gaps.forEach(gap -> idLists.add(gap.nodes()));
        return idLists.stream().distinct().toList();
    }

    /** Counts the {@code registrarIds} that may not have supplied all their bindings of the last {@code maxAge}. */
    private int countAbsentNodes(Collection<String> registrarIds, Duration maxAge) {
        Set<String> presentIds = listImportedIds();
        boolean hasChanged = true;
        // Absence is transitive: a registrar's missed source may run, but have missed sources itself.
        while (hasChanged) {
            hasChanged = presentIds.removeIf(nodeId -> !presentIds.containsAll(
                    Collections2.transform(missedImports.listSourceIds(nodeId, maxAge), Rendezvous::parseNodeId)));
        }
        return Collections2.filter(registrarIds, id -> !presentIds.contains(Rendezvous.parseNodeId(id)))
                .size();
    }

    /** Returns the node ids of this node and of the members from which it has imported. */
    private Set<String> listImportedIds() {
        return Stream.concat(Stream.of(self), departedIdsBySource.keySet().stream())
                .map(Member::nodeId)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
