package io.ltq.bench.record;

import io.ltq.api.Json;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.record.Stall;
import io.ltq.simulator.world.AddedPost;
import io.ltq.simulator.world.World;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The merged records of all generators of one run. Query records are streamed from their files on each pass. */
public final class RunRecord {
    /** Parsing a manifest and verifying a homepage that includes the hub takes about this much heap. */
    private static final long HEAP_BYTES_PER_THREAD = 400L << 20;

    private final List<GeneratorRecord> generators;
    private final List<Path> queryFiles;

    private RunRecord(List<GeneratorRecord> generators, List<Path> queryFiles) {
        this.generators = generators;
        this.queryFiles = queryFiles;
    }

    /**
     * Opens the records at any depth under {@code directory}.
     *
     * @throws IllegalArgumentException unless they come from exactly the generators of one run
     */
    public static RunRecord openDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " is not a directory");
        }
        List<GeneratorRecord> generators = new ArrayList<>();
        for (Path file : findFiles(directory, RecordWriter.GENERATOR_SUFFIX)) {
            generators.add(Json.MAPPER.readValue(file.toFile(), GeneratorRecord.class));
        }
        if (generators.isEmpty()) {
            throw new IllegalArgumentException(directory + " holds no record of a finished ltq bench run");
        }
        generators.sort(Comparator.comparingInt(GeneratorRecord::generatorIndex));
        List<Path> queryFiles = findFiles(directory, RecordWriter.QUERIES_SUFFIX);
        requireOneRun(generators, queryFiles.size());
        return new RunRecord(generators, queryFiles);
    }

    private static void requireOneRun(List<GeneratorRecord> generators, int queryFileCount) {
        int expectedCount = generators.get(0).generatorCount();
        List<Integer> indexes =
                generators.stream().map(GeneratorRecord::generatorIndex).toList();
        if (!indexes.equals(IntStream.range(0, expectedCount).boxed().toList()) || queryFileCount != expectedCount) {
            throw new IllegalArgumentException("expected the records of " + expectedCount
                    + " generators, found the indexes " + indexes + " and " + queryFileCount + " query files");
        }
        if (generators.stream()
                        .map(record -> List.of(
                                record.world(),
                                record.measuredRange(),
                                record.offeredRate(),
                                String.valueOf(record.rule())))
                        .distinct()
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "the generators differ in their world, start time, duration, rate or rule");
        }
    }

    public GeneratorRecord getFirstGenerator() {
        return generators.get(0);
    }

    /** Returns the world with the posts that were added to it. */
    public World createWorld() {
        World world = new World(
                getFirstGenerator().world().settings(),
                getFirstGenerator().world().layout());
        generators.stream()
                .flatMap(generator -> Objects.requireNonNullElse(generator.addedPosts(), List.<AddedPost>of()).stream())
                .distinct()
                .sorted(Comparator.comparingInt(AddedPost::index))
                .forEach(post -> world.getAddedPosts().addPost(post.pod(), post.epochMillis()));
        return world;
    }

    public TimeRange getMeasuredRange() {
        return getFirstGenerator().measuredRange();
    }

    /** Returns the greatest clock skew that a generator measured, or nothing if one of them has no measurement. */
    public Optional<Long> findClockSkewMillis() {
        List<Long> measurements = generators.stream()
                .map(GeneratorRecord::clockSkewMillis)
                .filter(Objects::nonNull)
                .toList();
        return measurements.size() < generators.size()
                ? Optional.empty()
                : measurements.stream().max(Long::compare);
    }

    public SimulatorReport getPodReport() {
        return Objects.requireNonNull(getFirstGenerator().podReport(), "generator 0 has no podReport");
    }

    /** Returns the long stalls of each generator and simulator, by a name such as {@code generator 2}. */
    public Map<String, List<Stall>> getStallsByProcess() {
        Map<String, List<Stall>> stalls = new LinkedHashMap<>();
        for (GeneratorRecord generator : generators) {
            stalls.put(
                    "generator " + generator.generatorIndex(),
                    Objects.requireNonNullElse(generator.stalls(), List.of()));
        }
        List<String> controlUrls = getFirstGenerator().world().layout().controlUrls();
        List<SimulatorReport.ProcessLoad> simulators = getPodReport().processes();
        for (int index = 0; index < simulators.size(); index++) {
            stalls.put(
                    "simulator " + controlUrls.get(index),
                    Objects.requireNonNullElse(simulators.get(index).longStalls(), List.of()));
        }
        return stalls;
    }

    /** Returns the increase of {@code counter} within {@code range}, for each process that has it. */
    public double[] computeIncreases(Counter counter, TimeRange range) {
        return generators.stream()
                .flatMap(generator -> generator.counters().getOrDefault(counter, List.of()).stream())
                .mapToDouble(series -> series.computeIncrease(range))
                .toArray();
    }

    /** Returns the increase of {@code counter} within {@code range}, summed over all processes. */
    public double computeTotal(Counter counter, TimeRange range) {
        return Arrays.stream(computeIncreases(counter, range)).sum();
    }

    /**
     * Applies {@code mapper} to every query record in parallel and in no particular order. Each thread holds one record
     * at a time, and the threads start at different files, so that decompression is parallel too.
     */
    public <T> List<T> mapQueries(Function<QueryRecord, T> mapper) throws IOException, InterruptedException {
        Runtime runtime = Runtime.getRuntime();
        int threadCount =
                (int) Math.max(1, Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_THREAD));
        ExecutorService pool = Executors.newFixedThreadPool(threadCount);
        List<BufferedReader> readers = new ArrayList<>();
        try {
            for (Path file : queryFiles) {
                readers.add(openLines(file));
            }
            List<CompletableFuture<List<T>>> results = IntStream.range(0, threadCount)
                    .mapToObj(index -> CompletableFuture.supplyAsync(() -> mapLines(readers, index, mapper), pool))
                    .toList();
            List<T> values =
                    results.stream().flatMap(result -> result.join().stream()).toList();
            requireAllQueries(values.size());
            return values;
        } finally {
            pool.shutdownNow();
            for (BufferedReader reader : readers) {
                reader.close();
            }
        }
    }

    private void requireAllQueries(int actualCount) {
        long expectedCount = generators.stream()
                .mapToLong(generator -> Objects.requireNonNullElse(generator.queryCount(), 0L))
                .sum();
        if (actualCount < expectedCount) {
            throw new IllegalArgumentException(
                    "the generators recorded " + expectedCount + " queries, but their files hold " + actualCount);
        }
    }

    /** {@link BufferedReader#readLine} is atomic, so threads may share a reader. */
    private static <T> List<T> mapLines(List<BufferedReader> readers, int firstIndex, Function<QueryRecord, T> mapper) {
        List<T> results = new ArrayList<>();
        for (int offset = 0; offset < readers.size(); offset++) {
            readers.get((firstIndex + offset) % readers.size())
                    .lines()
                    .forEach(line -> results.add(mapper.apply(parseQuery(line))));
        }
        return results;
    }

    private static BufferedReader openLines(Path file) throws IOException {
        return new BufferedReader(
                Files.size(file) == 0
                        ? Reader.nullReader()
                        : new InputStreamReader(
                                new GZIPInputStream(Files.newInputStream(file), 65_536), StandardCharsets.UTF_8));
    }

    private static QueryRecord parseQuery(String line) {
        try {
            return Json.MAPPER.readValue(line, QueryRecord.class);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Concatenates the JSON arrays in the files that {@link #findFiles} returns. */
    public static <T> List<T> readArrays(Path directory, String suffix, Class<T[]> type) throws IOException {
        List<T> elements = new ArrayList<>();
        for (Path file : findFiles(directory, suffix)) {
            elements.addAll(List.of(Json.MAPPER.readValue(file.toFile(), type)));
        }
        return elements;
    }

    /** Returns the files at any depth under {@code directory} whose names end with {@code suffix}. */
    public static List<Path> findFiles(Path directory, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }
}
