package io.ltq.system.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.bench.solidbench.SolidBenchCommand;
import io.ltq.bench.verify.AnswerVerifier;
import io.ltq.bench.verify.DocumentSource;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.system.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** SolidBench's templates over an LDBC network, under the {@code solid} rule and the pod limit. */
@Tag("slow")
class SolidBenchTest {
    private static final String BASE_IRI = "http://localhost:3000/";
    private static final int TEMPLATE_COUNT = 15;
    private static final int FRAGMENTATION_COUNT = 4;
    private static final int TIMEOUT_MS = 3_600_000;

    @TempDir
    private static Path directory;

    @AutoClose
    private static Simulator simulator;

    @AutoClose
    private static EmbeddedEngine engine;

    @BeforeAll
    static void startPods() throws IOException {
        extractArchive("ldbc-snb-small.tar.gz", "https://github.com/ldbc/ldbc_snb_interactive_v1_impls");
        extractArchive("solidbench-queries.tar.gz", "https://github.com/SolidBench/SolidBench.js");
        int exitCode = new CommandLine(new SolidBenchCommand())
                .execute(
                        "--network=" + directory.resolve("graphdb/test-data/social_network"),
                        "--templates=" + directory.resolve("templates/queries"),
                        "--output-dir=" + directory);
        assertThat(exitCode).isZero();
        simulator = Simulator.start(
                new DirectorySettings(directory.resolve("documents"), "/pods/*/", true, BASE_IRI, 1),
                ServerSettings.DEFAULT,
                ProcessAssignment.ofEphemeralPorts(false, 1));
        EngineSettings settings = simulator.getEngineSettings();
        engine = new EmbeddedEngine(
                new FetchPolicy(
                        settings.podPatterns(), settings.allowedOrigins(), List.of(), settings.http2Origins(), true),
                FetchConfig.DEFAULT,
                EngineConfig.DEFAULT);
    }

    /** All queries run at once, so that they share the requests for the forums, which are under one pod limit. */
    @TestFactory
    List<DynamicTest> verifyQueries() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        String origin = simulator.getContent().getLayout().origins().get(0);
        try (Stream<Path> files = Files.walk(directory.resolve("queries"))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                EmbeddedQuery query = engine.submitQuery(
                        QueryRequest.newBuilder(Files.readString(file).replace(BASE_IRI, origin + "/"))
                                .setReachability(Reachability.ofRule(Reachability.Rule.SOLID))
                                .setTimeoutMs(TIMEOUT_MS)
                                .setFetchTimeoutMs(TIMEOUT_MS)
                                .build());
                tests.add(dynamicTest(directory.relativize(file).toString(), () -> assertVerified(query, file)));
            }
        }
        assertThat(tests).hasSizeGreaterThanOrEqualTo(TEMPLATE_COUNT * FRAGMENTATION_COUNT);
        return tests;
    }

    private static void assertVerified(EmbeddedQuery query, Path file) {
        List<QueryEvent> events = new ArrayList<>();
        query.forEach(events::add);
        assertThat(events).as("%s", file).last().isInstanceOf(QueryEvent.End.class);
        Manifest manifest = query.getManifest();
        PodContent pods = simulator.getContent();
        DocumentSource bodies = entry -> {
            Response response = pods.getResponse(pods.resolveUrl(entry.url()), PodContent.ANONYMOUS, 0);
            return Stream.of(new DocumentSource.Body(response.getContentType(), response.copyBody()));
        };
        assertThat(AnswerVerifier.verifyAnswer(manifest, events, bodies))
                .as("%s", file)
                .isEmpty();
        assertThat(manifest.documents())
                .as("%s", file)
                .noneMatch(entry -> entry.reason() != null && entry.reason() != Reason.LIMIT_REACHED);
        assertThat(manifest.rowCount()).as("rowCount of %s", file).isPositive();
    }

    private static void extractArchive(String fileName, String sourceUrl) throws IOException {
        String dataDirectory = System.getProperty("ltq.testData", "");
        assumeFalse(
                dataDirectory.isBlank(),
                "set -Dltq.testData to a directory with " + fileName + ", an archive of " + sourceUrl);
        Commands.runCommand("tar", "-xzf", Path.of(dataDirectory, fileName).toString(), "-C", directory.toString());
    }
}
