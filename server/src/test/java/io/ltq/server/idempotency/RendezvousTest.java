package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.ltq.cluster.Member;
import io.ltq.engine.spi.TimeSource;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RendezvousTest {
    private final Random random = new Random(1);

    @Test
    void usesAsManyZonesAsPossibleAndTakesKeysOnlyForAJoiningNode() {
        for (int trial = 0; trial < 2_000; trial++) {
            UUID key = new UUID(random.nextLong(), 0);
            int zoneCount = 1 + random.nextInt(4);
            Set<String> ids = new HashSet<>();
            Set<String> previousIds = Set.of();
            while (ids.size() < 8) {
                String addedId = "node-" + ids.size() + (random.nextInt(8) == 0 ? "" : "@" + random.nextInt(zoneCount));
                ids.add(addedId);
                Set<String> registrarIds = Set.copyOf(Rendezvous.of(ids).selectRegistrars(key));

                assertThat(registrarIds)
                        .hasSize(Math.min(3, ids.size()))
                        .isSubsetOf(Sets.union(previousIds, Set.of(addedId)));
                assertThat(countZones(registrarIds)).isEqualTo(Math.min(3, countZones(ids)));
                previousIds = registrarIds;
            }
        }
    }

    @Test
    void keepsTheAssignmentOfAMemberListOfVersion030(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("members.json"), "[[\"a\",\"b\",\"c\",\"d\",\"e\"]]");
        MemberListFile file = new MemberListFile(directory);
        file.writeIdLists(file.readIdLists());
        Rendezvous stored = file.readIdLists().get(0);

        random.longs(100)
                .forEach(keyBits -> assertThat(stored.selectRegistrars(new UUID(keyBits, 0)))
                        .containsExactlyInAnyOrderElementsOf(stored.getIds().stream()
                                .sorted(Comparator.comparingLong(id ->
                                        HashCommon.murmurHash3(keyBits ^ HashCommon.murmurHash3((long) id.hashCode()))))
                                .skip(2)
                                .toList()));
    }

    @Test
    void onlyTheSuccessorsOfADepartedNodeImport() {
        List<Member> members = IntStream.range(0, 200)
                .mapToObj(index -> new Member("node-" + index, 1, "127.0.0.1", 0, 0, "", "zone-" + index % 3))
                .toList();
        List<Member> survivors = members.subList(1, members.size());
        Rendezvous former = MemberSet.of(members).rendezvous();
        Rendezvous current = MemberSet.of(survivors).rendezvous();
        Set<String> successorIds = new HashSet<>();
        IntStream.range(0, 4_096)
                .mapToObj(slot -> new UUID(slot, 0))
                .forEach(key -> current.selectRegistrars(key).stream()
                        .filter(id -> !former.isRegistrar(id, key))
                        .forEach(successorIds::add));

        Set<String> importerIds = survivors.stream()
                .filter(self -> {
                    Coverage coverage = new Coverage(self, List.of(), TimeSource.SYSTEM);
                    coverage.updateMembers(members);
                    coverage.listPendingImports().forEach(pending -> coverage.recordImport(pending, Map.of(), true));
                    coverage.completeCatchUp();
                    coverage.updateMembers(survivors);
                    return !coverage.listPendingImports().isEmpty();
                })
                .map(Rendezvous::formatId)
                .collect(Collectors.toSet());

        assertThat(importerIds).isEqualTo(successorIds).hasSizeBetween(1, 66);
    }

    private static long countZones(Set<String> ids) {
        return ids.stream().map(id -> id.replaceFirst(".*@", "")).distinct().count();
    }
}
