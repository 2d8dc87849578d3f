package io.ltq.simulator.world;

import static io.ltq.simulator.world.HomepageSample.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.content.PodContent;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.QuerySolution;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks with Jena that the documents are valid Turtle and state what the parse-free methods of {@link World} report. */
class WorldDocumentsTest {
    private static final World WORLD = HomepageSample.createWorld(Variant.LIVE_EDITS);
    private static final HomepageSample HOMEPAGE = HomepageSample.sampleHomepages(WORLD, 100)
            .filter(sample -> WORLD.getGraph().followsCelebrity(sample.viewer()))
            .filter(sample -> Math.abs(sample.documents().size() - 10_000) < 1_500)
            .findFirst()
            .orElseThrow();
    private static final Model GRAPH = ModelFactory.createDefaultModel();

    @BeforeAll
    static void parseHomepage() {
        HOMEPAGE.streamReadDocuments()
                .forEach(document -> createParser(document).parse(GRAPH));
    }

    @Test
    void documentsContainExactlyTheReportedLinks() {
        Set<Long> linkedDocuments = new HashSet<>(Set.of(WORLD.getProfile(HOMEPAGE.viewer())));
        for (String property : List.of("follows", "post", "like", "comment")) {
            GRAPH.listStatements(null, GRAPH.createProperty(World.VOCABULARY, property), (String) null)
                    .filterDrop(statement -> statement.getSubject().hasURI(WORLD.getWebId(HOMEPAGE.viewer())))
                    .forEach(statement -> linkedDocuments.add(
                            WORLD.resolveUrl(statement.getResource().getURI())));
        }
        WORLD.forEachSeedLink(HOMEPAGE.viewer(), linkedDocuments::add);
        for (long document : List.copyOf(linkedDocuments)) {
            String location =
                    WORLD.getResponse(document, HOMEPAGE.viewer(), NOW_MILLIS).getLocation();
            if (location != null && HOMEPAGE.isAnswered(document)) {
                linkedDocuments.add(WORLD.resolveUrl(location));
            }
        }
        assertThat(linkedDocuments).isEqualTo(new HashSet<>(HOMEPAGE.documents()));
    }

    @Test
    void homepageHasOneRowPerReadReactionOfAMatchingPost() {
        Set<Long> readDocuments = HOMEPAGE.streamReadDocuments().boxed().collect(Collectors.toSet());
        long expectedRowCount = 0;
        for (long document : readDocuments) {
            if (WORLD.isMatchingPost(document, HOMEPAGE.viewer(), NOW_MILLIS)) {
                List<Long> reactions = new ArrayList<>();
                WORLD.forEachLink(document, NOW_MILLIS, false, link -> reactions.add(link & ~DocumentKind.ALIAS_FLAG));
                expectedRowCount += Math.max(
                        1, reactions.stream().filter(readDocuments::contains).count());
            }
        }
        assertThat(expectedRowCount).isBetween(200L, 800L);
        for (QueryShape shape : List.of(QueryShape.ORDERED, QueryShape.UNORDERED, QueryShape.HUB)) {
            assertThat(evaluateQuery(shape)).as("rows of %s", shape).hasSize((int) expectedRowCount);
        }
        assertThat(evaluateQuery(QueryShape.TOP_20))
                .hasSize(20)
                .anyMatch(row -> row.getLiteral("likeCount").getInt() > 5);
        assertThat(evaluateQuery(QueryShape.CELEBRITY)).hasSize(SocialGraph.RECENT_POST_COUNT);
    }

    @Test
    void canaryOfTheViewerReachesRows() {
        assertThat(evaluateQuery(QueryShape.ORDERED).stream()
                        .flatMapToInt(row -> World.findCanaryViewer(row.toString()).stream()))
                .containsOnly(HOMEPAGE.viewer());
    }

    @ParameterizedTest
    @ValueSource(strings = {"/u7/", "/u7/.well-known/solid", "/u7/endless/12", "/u7/posts/100", "/u7/follows/0"})
    void otherDocumentsParseAndKeepTheirUrl(String path) {
        long document = WORLD.resolvePath(path);
        assertThat(WORLD.getUrl(document)).isEqualTo("http://127.0.0.1:11008" + path);
        assertThat(HOMEPAGE.getStatus(document)).isEqualTo(200);
        assertThat(createParser(document).toGraph().size()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/u7/posts/01", "/u7/posts/", "/u7/posts/99999999", "/u7/posts/1x", "/u7/profiles"})
    void unknownPathInAPodCountsAgainstThatPod(String path) {
        long document = WORLD.resolvePath(path);
        assertThat(PodContent.getPod(document)).isEqualTo(7);
        assertThat(HOMEPAGE.getStatus(document)).isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/", "/u7", "/u07/profile", "/u2000007/profile", "/u8/profile", "#/u7/"})
    void urlOutsideEveryPodHasNoKey(String path) {
        assertThat(WORLD.resolveUrl("http://127.0.0.1:11008" + path)).isEqualTo(PodContent.NO_DOCUMENT);
    }

    private static RDFParser createParser(long document) {
        byte[] body = WORLD.getResponse(document, HOMEPAGE.viewer(), NOW_MILLIS).copyBody();
        return RDFParser.source(new ByteArrayInputStream(body))
                .lang(Lang.TURTLE)
                .base(WORLD.getUrl(document))
                .errorHandler(ErrorHandlerFactory.errorHandlerStrictNoLogging)
                .build();
    }

    private static List<QuerySolution> evaluateQuery(QueryShape shape) {
        String sparql =
                new Workload(WORLD).createQuery(shape, HOMEPAGE.viewer()).sparql();
        try (QueryExecution execution =
                QueryExecution.model(GRAPH).query(sparql).build()) {
            return ResultSetFormatter.toList(execution.execSelect());
        }
    }
}
