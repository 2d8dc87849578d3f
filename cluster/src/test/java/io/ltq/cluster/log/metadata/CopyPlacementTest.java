package io.ltq.cluster.log.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

/** The first letter of a bookie's id is its zone. */
class CopyPlacementTest {
    private static final int SAMPLE_COUNT = 1_000;

    @Test
    void placesOneCopyInEachZoneAndUsesEveryBookie() {
        CopyPlacement placement = createPlacement(5, 4, 1);
        List<List<BookieId>> ensembles = sampleEnsembles(placement);

        assertThat(ensembles)
                .allMatch(ensemble -> placement.countZones(ensemble) == 3 && !placement.canSpread(ensemble));
        assertThat(ensembles.stream().flatMap(List::stream).distinct()).hasSize(10);
    }

    @Test
    void placesThreeCopiesInBothOfTwoZones() {
        CopyPlacement placement = createPlacement(5, 5);

        assertThat(sampleEnsembles(placement))
                .allMatch(ensemble -> Set.copyOf(ensemble).size() == 3
                        && placement.countZones(ensemble) == 2
                        && !placement.canSpread(ensemble));
    }

    @Test
    void doesNotSendEveryLedgerToTheFirstBookieOfAReturningZone() {
        CopyPlacement placement = createPlacement(20, 20, 1);

        assertThat(sampleEnsembles(placement))
                .filteredOn(ensemble -> ensemble.contains(BookieId.parse("c0")))
                .hasSizeLessThan(SAMPLE_COUNT / 4);
        assertThat(placement.canSpread(parseIds("a0", "a1", "b0"))).isFalse();
        assertThat(createPlacement(20, 20, 4).canSpread(parseIds("a0", "a1", "b0")))
                .isTrue();
    }

    @Test
    void spreadsCopiesByReplacingAsFewAsPossible() {
        assertThat(createPlacement(5, 5, 1).spreadCopies(parseIds("a3", "a1", "b2")))
                .isEqualTo(parseIds("a3", "b2", "c0"));
        assertThat(createPlacement(9, 1).spreadCopies(parseIds("a3", "a1", "a2")))
                .contains(BookieId.parse("b0"))
                .isSubsetOf(parseIds("a3", "a1", "a2", "b0"))
                .hasSize(3);
    }

    @Test
    void countsABookieWithoutAZoneAsAZone() {
        CopyPlacement placement = new CopyPlacement(Map.of(), Set.copyOf(parseIds("a0", "a1", "a2", "a3")));

        assertThat(sampleEnsembles(placement))
                .allMatch(ensemble -> placement.countZones(ensemble) == 3 && !placement.canSpread(ensemble));
    }

    private static CopyPlacement createPlacement(int... zoneSizes) {
        Map<BookieId, String> zones = new HashMap<>();
        for (int zoneIndex = 0; zoneIndex < zoneSizes.length; zoneIndex++) {
            String zone = Character.toString('a' + zoneIndex);
            for (int index = 0; index < zoneSizes[zoneIndex]; index++) {
                zones.put(BookieId.parse(zone + index), zone);
            }
        }
        return new CopyPlacement(zones, zones.keySet());
    }

    private static List<List<BookieId>> sampleEnsembles(CopyPlacement placement) {
        return Stream.generate(() -> placement.addCopies(List.of(), 3))
                .limit(SAMPLE_COUNT)
                .toList();
    }

    private static List<BookieId> parseIds(String... ids) {
        return Stream.of(ids).map(BookieId::parse).toList();
    }
}
