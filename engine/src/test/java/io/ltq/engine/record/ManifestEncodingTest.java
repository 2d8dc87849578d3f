package io.ltq.engine.record;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ManifestEntry;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestEncodingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, BaseUrlWindow.SIZE - 1, BaseUrlWindow.SIZE, BaseUrlWindow.SIZE + 1})
    void decodesUrlsWhoseDirectoryRecursAtDistance(int directoryCount) {
        List<String> paths = listPaths(directoryCount, 3 * directoryCount);

        assertThat(decodePaths(encodeManifest(paths))).isEqualTo(paths);
    }

    @Test
    void decodesUrlsOnBothSidesOfWindowsLengthLimit() {
        Random random = new Random(1);
        int maxPathLength = BaseUrlWindow.MAX_URL_BYTES - SimulatedWeb.ORIGIN.length();
        List<String> paths = IntStream.range(0, 3_000)
                .mapToObj(index -> random.nextInt(700) + "/" + index)
                .map(path -> path + "x".repeat(maxPathLength - path.length() - 1 + random.nextInt(3)))
                .toList();

        assertThat(decodePaths(encodeManifest(paths))).isEqualTo(paths);
    }

    @Test
    void storesRecurringDirectoryOnce() {
        int entryCount = 2_000;

        byte[] manifest = encodeManifest(listPaths(100, entryCount));

        // Each entry has a hash of 32 bytes, and each directory 28 bytes after the origin.
        assertThat(manifest.length).isLessThan(entryCount * (32 + 14));
    }

    private static List<String> listPaths(int directoryCount, int pathCount) {
        return IntStream.range(0, pathCount)
                .mapToObj(index -> index % directoryCount + "-user/activities/reactions/" + index / directoryCount)
                .toList();
    }

    private static byte[] encodeManifest(List<String> paths) {
        Simulation simulation = new Simulation();
        simulation.getWeb().setGenerator(path -> SimulatedWeb.createTurtle(""));
        simulation
                .getWeb()
                .putTurtle(
                        "me",
                        paths.stream()
                                .map(path -> "<me> :follows <" + path + "> .")
                                .collect(joining("\n")));
        SimulatedLog log = simulation.createLog();
        simulation.finishQuery(
                simulation.startQuery(Simulation.createRequest("SELECT * { <me> :follows ?f . ?f :name ?name }"), log));
        return requireNonNull(RecordReader.readRecords(log.getRecords()).ending())
                .manifest();
    }

    /** Omits the seed. */
    private static List<String> decodePaths(byte[] manifest) {
        List<ManifestEntry> entries = new ArrayList<>();
        new ManifestReader(manifest).forEachRemaining(entry -> entries.add(entry.toManifestEntry()));
        return entries.stream()
                .skip(1)
                .map(entry -> entry.url().substring(SimulatedWeb.ORIGIN.length()))
                .toList();
    }
}
