package io.ltq.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Access;
import io.ltq.api.Completeness;
import io.ltq.api.ErrorCode;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.bench.verify.AnswerVerifier;
import io.ltq.bench.verify.DocumentSource;
import io.ltq.fetch.FetchPolicy;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.jena.datatypes.TypeMapper;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EmbeddedEngineTest {
    private static final int VIEWER = 1_001;
    private static final int TIMEOUT_MILLIS = 100_000;

    @AutoClose
    private static Simulator simulator;

    @AutoClose
    private final EmbeddedEngine engine = createEngine(simulator);

    @BeforeAll
    static void startPods() throws IOException {
        simulator = Simulator.start(
                WorldSettings.of(Variant.HEALTHY).withPodCount(50_000).withFollowLimit(6));
    }

    @Test
    void parsesWhileTheCommonPoolIsOccupied(@TempDir Path directory) throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("pod")).resolve("data.ttl"), "<#s> <#p> 1 .\n".repeat(50_000));
        Semaphore occupation = new Semaphore(0);
        for (int index = 0; index < 2 * Runtime.getRuntime().availableProcessors(); index++) {
            ForkJoinPool.commonPool().execute(occupation::acquireUninterruptibly);
        }
        try (Simulator pods = Simulator.start(
                        new DirectorySettings(directory, DirectorySettings.DEFAULT_POD_PATH_PATTERN, true, null, 1),
                        ServerSettings.DEFAULT,
                        ProcessAssignment.ofEphemeralPorts(false, 1));
                EmbeddedEngine podEngine = createEngine(pods)) {
            String url = pods.getContent().getLayout().origins().get(0) + "/pod/data";
            EmbeddedQuery query = podEngine.submitQuery(newRequestBuilder("SELECT * { <" + url + "#s> ?p ?o }")
                    .setTimeoutMs(30_000)
                    .build());

            assertThat(readEvents(query)).last().hasFieldOrPropertyWithValue("rowCount", 1);
        } finally {
            occupation.release(Integer.MAX_VALUE);
        }
    }

    @Test
    void answersHomepageOverItsManifest() {
        String token =
                simulator.getTokenIssuer().mintToken(VIEWER, Instant.now().plus(Duration.ofHours(1)));
        String sparql = new Workload(simulator.getWorld())
                .createQuery(QueryShape.ORDERED, VIEWER)
                .sparql();
        EmbeddedQuery query = engine.submitQuery(newRequestBuilder(sparql)
                .setPodCredential(new PodCredential.Bearer(token))
                .build());

        List<QueryEvent> events = readEvents(query);

        Manifest manifest = query.getManifest();
        assertThat(manifest.status()).isEqualTo(Completeness.COMPLETE);
        assertThat(manifest.documents()).extracting(ManifestEntry::access).contains(Access.CREDENTIALED);
        assertThat(AnswerVerifier.verifyAnswer(manifest, events, EmbeddedEngineTest::findBodies))
                .isEmpty();
    }

    @Test
    void hasManifestOnlyAfterCancellation() {
        EmbeddedQuery query = submitEndlessQuery();
        assertThatThrownBy(query::getManifest).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FINISHED);

        query.cancelQuery();

        assertThat(readEvents(query)).last().isInstanceOf(QueryEvent.End.class);
        assertThat(query.getManifest().documents())
                .extracting(ManifestEntry::reason)
                .contains(Reason.CANCELLED);
    }

    @Test
    void closeEndsRunningQueriesAndRefusesNewOnes() {
        EmbeddedQuery query = submitEndlessQuery();

        engine.close();

        assertThat(readEvents(query)).last().hasFieldOrPropertyWithValue("status", Completeness.PARTIAL);
        assertThatThrownBy(this::submitEndlessQuery).hasMessage("the engine is closed");
        query.close();
        assertThat(query.readEvent()).isNull();
    }

    @Test
    void reusesDocumentsOfPreviousQueryWithSameCredential() {
        QueryRequest.Builder request = newRequestBuilder(
                        "SELECT * { <" + simulator.getWorld().getEndlessPageUrl(World.CELEBRITY_POD) + "> ?p ?o }")
                .setRetainDocuments(true);
        QueryEvent.Accepted first = (QueryEvent.Accepted)
                readEvents(engine.submitQuery(request.build())).get(0);
        request.setPrevious(first.id()).setReuseSeconds(3_600);

        assertThat(readEvents(engine.submitQuery(request.build())))
                .last()
                .hasFieldOrPropertyWithValue("reusedCount", 1);
        request.setPodCredential(new PodCredential.Withheld());
        assertThat(readEvents(engine.submitQuery(request.build())))
                .first()
                .hasFieldOrPropertyWithValue("previousUsed", false);
    }

    @Test
    void rejectsInvalidQueryOnSubmission() {
        assertThatThrownBy(() -> engine.submitQuery(newRequestBuilder("SELECT").build()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_QUERY);
    }

    @Test
    void registersDatatypesOfApplicationButNotOfPods(@TempDir Path directory) throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("pod")).resolve("data.trig"),
                "{ <#s> <#p> 'x'^^<urn:test:pod> }");
        try (Simulator pods = Simulator.start(
                        new DirectorySettings(directory, DirectorySettings.DEFAULT_POD_PATH_PATTERN, true, null, 1),
                        ServerSettings.DEFAULT,
                        ProcessAssignment.ofEphemeralPorts(false, 1));
                EmbeddedEngine podEngine = createEngine(pods)) {
            String sparql =
                    "DESCRIBE <" + pods.getContent().getLayout().origins().get(0) + "/pod/data#s>";
            assertThat(readEvents(
                            podEngine.submitQuery(newRequestBuilder(sparql).build())))
                    .hasAtLeastOneElementOfType(QueryEvent.Row.class);
        }

        TypeMapper registry = TypeMapper.getInstance();
        assertThat(registry.getTypeByName("urn:test:pod")).isNull();
        assertThat(registry.getSafeTypeByName("urn:test:application"))
                .isSameAs(registry.getTypeByName("urn:test:application"));
    }

    private static EmbeddedEngine createEngine(Simulator pods) {
        EngineSettings settings = pods.getEngineSettings();
        return new EmbeddedEngine(new FetchPolicy(
                        settings.podPatterns(),
                        settings.allowedOrigins(),
                        settings.bearerOrigins(),
                        settings.http2Origins(),
                        true)
                .withUniformOrigins(settings.getUniformOrigins()));
    }

    private static QueryRequest.Builder newRequestBuilder(String sparql) {
        return QueryRequest.newBuilder(sparql).setTimeoutMs(TIMEOUT_MILLIS).setFetchTimeoutMs(TIMEOUT_MILLIS);
    }

    private EmbeddedQuery submitEndlessQuery() {
        return engine.submitQuery(
                newRequestBuilder("SELECT * { <" + simulator.getWorld().getEndlessPageUrl(World.CELEBRITY_POD) + "> <"
                                + World.VOCABULARY + "next>+ ?page }")
                        .setReachability(Reachability.ofRule(Reachability.Rule.MATCH))
                        .build());
    }

    private static List<QueryEvent> readEvents(EmbeddedQuery query) {
        List<QueryEvent> events = new ArrayList<>();
        query.forEach(events::add);
        return events;
    }

    private static Stream<DocumentSource.Body> findBodies(ManifestEntry entry) {
        return Stream.ofNullable(simulator
                        .getWorld()
                        .findBody(
                                entry.url(),
                                entry.sha256(),
                                VIEWER,
                                Instant.parse(entry.fetchedAt()).toEpochMilli()))
                .map(body -> new DocumentSource.Body("text/turtle", body));
    }
}
