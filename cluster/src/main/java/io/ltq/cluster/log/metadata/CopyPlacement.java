package io.ltq.cluster.log.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;

/**
 * Chooses the bookies for the copies of a ledger: at random, but each in a zone that has no copy yet while there is one.
 * A bookie without a zone counts as a zone of its own. See journal/zones.md. Immutable.
 */
public final class CopyPlacement {
    /**
     * The zones without a copy are preferred only if they have at least 1 / MIN_SHARE_DIVISOR of the candidates. The first
     * node of a returning zone would otherwise get a copy of every ledger. A bookie so gets at most 4 times the mean load.
     */
    public static final int MIN_SHARE_DIVISOR = 12;

    private final Map<BookieId, String> zones;
    private final Set<BookieId> candidates;

    /** {@code zones} has the bookies of the members that have a zone, and {@code candidates} those that may receive a copy. */
    CopyPlacement(Map<BookieId, String> zones, Set<BookieId> candidates) {
        this.zones = Map.copyOf(zones);
        this.candidates = Set.copyOf(candidates);
    }

    public Set<BookieId> getCandidates() {
        return candidates;
    }

    public CopyPlacement withoutCandidates(Collection<BookieId> excluded) {
        return new CopyPlacement(
                zones,
                candidates.stream().filter(bookie -> !excluded.contains(bookie)).collect(Collectors.toSet()));
    }

    public int countZones(Collection<BookieId> bookies) {
        return collectZones(bookies).size();
    }

    /** Returns whether two of {@code holders} share a zone, although one of them could be replaced in an unused zone. */
    public boolean canSpread(Collection<BookieId> holders) {
        Set<String> usedZones = collectZones(holders);
        return usedZones.size() < holders.size()
                && !listPreferredCandidates(usedZones).isEmpty();
    }

    /** Returns {@code holders}, followed by candidates until there are {@code copyCount} bookies or no more candidates. */
    public List<BookieId> addCopies(List<BookieId> holders, int copyCount) {
        return addCopies(holders, List.of(), copyCount);
    }

    /** Returns as many bookies as {@code holders}, of which those are replaced that {@link #canSpread} objects to. */
    public List<BookieId> spreadCopies(List<BookieId> holders) {
        Map<String, BookieId> firstHolders = new LinkedHashMap<>();
        holders.forEach(holder -> firstHolders.putIfAbsent(getZone(holder), holder));
        return addCopies(List.copyOf(firstHolders.values()), holders, holders.size());
    }

    /** Where no unused zone is left, {@code formerHolders} precede the other candidates. */
    private List<BookieId> addCopies(List<BookieId> holders, List<BookieId> formerHolders, int copyCount) {
        List<BookieId> chosen = new ArrayList<>(holders);
        while (chosen.size() < copyCount) {
            Optional<BookieId> next = chooseAtRandom(listPreferredCandidates(collectZones(chosen)), chosen)
                    .or(() -> chooseAtRandom(formerHolders, chosen))
                    .or(() -> chooseAtRandom(candidates, chosen));
            if (next.isEmpty()) {
                break;
            }
            chosen.add(next.get());
        }
        return chosen;
    }

    private static Optional<BookieId> chooseAtRandom(Collection<BookieId> bookies, List<BookieId> excluded) {
        List<BookieId> remaining =
                bookies.stream().filter(bookie -> !excluded.contains(bookie)).toList();
        return remaining.isEmpty()
                ? Optional.empty()
                : Optional.of(remaining.get(ThreadLocalRandom.current().nextInt(remaining.size())));
    }

    private List<BookieId> listPreferredCandidates(Set<String> usedZones) {
        List<BookieId> outside = candidates.stream()
                .filter(bookie -> !usedZones.contains(getZone(bookie)))
                .toList();
        return outside.size() * MIN_SHARE_DIVISOR >= candidates.size() ? outside : List.of();
    }

    private Set<String> collectZones(Collection<BookieId> bookies) {
        return bookies.stream().map(this::getZone).collect(Collectors.toSet());
    }

    /** No zone's name contains a space. */
    private String getZone(BookieId bookie) {
        String zone = zones.get(bookie);
        return zone != null ? zone : "bookie " + bookie;
    }
}
