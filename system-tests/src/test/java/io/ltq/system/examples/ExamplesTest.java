package io.ltq.system.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryPriority;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.api.RowPage;
import io.ltq.api.client.LtqClient;
import io.ltq.api.client.QueryResult;
import io.ltq.api.client.QueryWatch;
import io.ltq.api.client.WatchUpdate;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.PromiseAssertions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of docs/apps/examples.md and docs/apps/clients.md. */
class ExamplesTest {
    private static final Path HOME = Path.of(System.getProperty("ltq.home"));
    private static final Instant FEED_START = Instant.parse("2027-01-01T00:00:00Z");

    @TempDir
    private static Path directory;

    private static ExamplePods pods;
    private static TestCluster cluster;
    private static LtqClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        pods = new ExamplePods();
        cluster = TestCluster.start(
                directory,
                1,
                List.of(
                        "--pod-pattern=" + pods.getOrigin() + "/*/",
                        "--allow-origin=" + pods.getOrigin(),
                        "--allowed-origins-only"));
        client = LtqClient.newBuilder(List.of(cluster.getNode("node-0").getUrl()))
                .setBusyTimeout(Conditions.TIMEOUT)
                .build();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        pods.close();
        cluster.close();
    }

    @Test
    void homepageHasCountsAndNextPageNeedsNoRequest() throws IOException {
        String queryId = runQuery(readRequest("homepage.rq", "alice").setMaxAgeSeconds(0));
        int requestCount = pods.getRequestCount();

        assertThat(listValues(client.getRows(queryId, 0, 2), "text", "likeCount", "commentCount"))
                .containsExactly("Forged post 0 0", "Post 3 0 0");
        assertThat(listValues(client.getRows(queryId, 2, 3), "text", "likeCount", "commentCount"))
                .containsExactlyInAnyOrder("Post 2 0 0", "Post 1 2 1", "Forged text 2 1");
        assertThat(pods.getRequestCount()).isEqualTo(requestCount);
    }

    @Test
    void authoritativeHomepageIgnoresForgedStatements() throws IOException {
        String queryId = runQuery(readRequest("authoritative-homepage.rq", "alice"));

        assertThat(listValues(client.getRows(queryId, 0, 20), "text", "likeCount", "commentCount"))
                .containsExactly("Post 3 0 0", "Post 2 0 0", "Post 1 1 1");
    }

    @Test
    void refreshShowsNewPostThatCachedProfileLacks() throws IOException {
        pods.addTriples(
                "/dave/profile", "<#me> foaf:name 'Dave' ; sn:city 'Ghent' ; sn:followList [ sn:follows <#me> ] .");
        pods.addPost("dave", 1);
        QueryRequest.Builder request = readRequest("homepage.rq", "dave").setMaxAgeSeconds(3_600);
        runQuery(request);

        pods.addPost("dave", 2);

        assertThat(listValues(client.getRows(runQuery(request), 0, 20), "text")).containsExactly("Post 1");
        assertThat(listValues(client.getRows(runQuery(request.setMaxAgeSeconds(0)), 0, 20), "text"))
                .containsExactly("Post 2", "Post 1");
    }

    @Test
    void feedPagesAndRefreshesWithoutReadingOldPosts() throws IOException {
        // Post N of every author has the same time, so a page ends among equal keys. The last author is blocked.
        List<String> authors =
                IntStream.rangeClosed(1, 8).mapToObj(index -> "author" + index).toList();
        pods.addTriples("/erin/profile", "<#me> sn:blockList <blocks#it> .");
        pods.addTriples("/erin/blocks", "<#it> sn:blocks </author8/profile#me> .");
        for (String author : authors) {
            pods.addTriples("/erin/profile", "<#me> sn:follows </" + author + "/profile#me> .");
            pods.addTriples("/" + author + "/profile", "<#me> sn:posts <feed/> .");
            IntStream.rangeClosed(1, 40)
                    .forEach(number -> pods.addContainedPost(author, number, FEED_START.plusSeconds(number)));
        }
        List<String> expectedTexts = IntStream.iterate(40, number -> number > 0, number -> number - 1)
                .boxed()
                .flatMap(number -> authors.stream().limit(7).map(author -> author + " " + number))
                .toList();

        RowPage first = readFeed(createFeedRequest("erin", Instant.EPOCH, null), 42);
        assertThat(listValues(first, "text")).isEqualTo(expectedTexts.subList(0, 20));

        RowPage second =
                readFeed(createFeedRequest("erin", Instant.EPOCH, first.rows().get(19)), 44);
        assertThat(listValues(second, "text")).isEqualTo(expectedTexts.subList(20, 40));

        pods.addContainedPost("author3", 41, FEED_START.plusSeconds(41));
        Instant newest = Instant.parse(first.rows().get(0).get("modified").value());
        RowPage newestPosts = readFeed(createFeedRequest("erin", newest, null).setMaxAgeSeconds(0), 27);
        assertThat(listValues(newestPosts, "text"))
                .startsWith("author3 41")
                .endsWith("author7 40")
                .hasSize(8);

        // A refresh of the first page also finds a post that is older than that page's first row.
        pods.addContainedPost("author2", 42, FEED_START.plusMillis(39_500));
        Instant oldest = Instant.parse(first.rows().get(19).get("modified").value());
        RowPage refreshed = readFeed(createFeedRequest("erin", oldest, null).setMaxAgeSeconds(0), 44);
        RowPage remainder = readFeed(
                createFeedRequest("erin", oldest, refreshed.rows().get(19)).setMaxAgeSeconds(0), 44);
        List<String> refreshedTexts = new ArrayList<>(expectedTexts.subList(0, 21));
        refreshedTexts.add(7, "author2 42");
        refreshedTexts.add(0, "author3 41");
        assertThat(listValues(refreshed, "text")).isEqualTo(refreshedTexts.subList(0, 20));
        assertThat(listValues(remainder, "text")).isEqualTo(refreshedTexts.subList(20, 23));
    }

    @Test
    void nextPageAndOwnPostReuseDocuments() throws IOException {
        pods.addTriples("/gina/profile", "<#me> sn:follows </hugo/profile#me> ; sn:posts <feed/> .");
        pods.addTriples("/hugo/profile", "<#me> sn:posts <feed/> .");
        pods.addContainedPost("gina", 1, FEED_START);
        IntStream.rangeClosed(1, 22)
                .forEach(number -> pods.addContainedPost("hugo", number, FEED_START.plusSeconds(number)));
        // Without the cache, only reuse can spare a request.
        QueryRequest.Builder request = createFeedRequest("gina", Instant.EPOCH, null)
                .setMaxAgeSeconds(0)
                .setRequired(null);
        QueryResult page =
                client.submitQuery(request.setRetainDocuments(true).build()).collectResult();

        QueryResult nextPage =
                page.loadNextPage(createCursor(page.rows().get(19))).collectResult();
        assertThat(listTexts(nextPage.rows())).containsExactly("hugo 2", "hugo 1", "gina 1");
        assertThat(nextPage.end().reusedCount()).isGreaterThanOrEqualTo(4);

        pods.addContainedPost("gina", 2, FEED_START.plusSeconds(60));
        QueryResult refreshed =
                page.refresh(List.of(pods.getOrigin() + "/gina/feed/"), 300).collectResult();
        assertThat(listTexts(refreshed.rows())).startsWith("gina 2", "hugo 22");
        assertThat(client.getManifest(refreshed.id(), Outcome.READ, null).documents())
                .filteredOn(entry -> entry.reused() == null && entry.speculative() == null)
                .extracting(entry -> entry.url().replace(pods.getOrigin(), ""))
                .containsExactlyInAnyOrder("/gina/feed/", "/gina/feed/2");
    }

    @Test
    void watchTellsAFailedContainerFromARemovedPost() throws IOException {
        pods.addTriples("/ivan/profile", "<#me> sn:posts <feed/> .");
        pods.addContainedPost("ivan", 1, FEED_START);
        QueryRequest request = createFeedRequest("ivan", Instant.EPOCH, null)
                .setMaxAgeSeconds(0)
                .build();

        try (QueryWatch watch = client.submitQuery(request).collectResult().watch(Duration.ofMillis(100))) {
            pods.removeDocument("/ivan/feed/");
            WatchUpdate outage = watch.readUpdate();
            assertThat(listTexts(outage.unconfirmedRows())).containsExactly("ivan 1");
            assertThat(outage.removedRows()).isEmpty();

            pods.addContainedPost("ivan", 2, FEED_START);
            WatchUpdate recovery = watch.readUpdate();
            assertThat(listTexts(recovery.addedRows())).containsExactly("ivan 2");
            assertThat(listTexts(recovery.removedRows())).containsExactly("ivan 1");
        }
    }

    @Test
    void notificationsSpareOldOnesAndTheirCountReadsOnlyTheInbox() throws IOException {
        pods.addTriples("/judy/profile", "<#me> ldp:inbox <feed/> .");
        for (int number = 1; number <= 60; number++) {
            pods.addContainedPost("judy", number, FEED_START.plusSeconds(number));
            pods.addTriples("/judy/feed/" + number, "<> as:actor </bob/profile#me> ; as:object '" + number + "' .");
        }
        String pod = pods.getOrigin() + "/judy/";

        RowPage newest = readFeed(
                readRequest("notifications.rq", "judy").setParameters(Map.of("me", RdfTerm.ofIri(pod + "profile#me"))),
                22);
        RowPage count = readFeed(
                readRequest("unread-count.rq", "judy")
                        .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                        .setParameters(Map.of(
                                "inbox",
                                RdfTerm.ofIri(pod + "feed/"),
                                "lastSeen",
                                createDateTime(FEED_START.plusSeconds(15).toString()))),
                1);

        assertThat(listValues(newest, "object")).startsWith("60").endsWith("41");
        assertThat(listValues(count, "count")).containsExactly("45");
    }

    @Test
    void threadHasNestedRepliesInABatchQuery() throws IOException {
        pods.addTriples("/kim/post", "<#it> sn:reply </lee/reply#it> .");
        pods.addTriples("/lee/reply", "<#it> dc:created '1' ; sn:text 'First' ; sn:reply </kim/reply#it> .");
        pods.addTriples("/kim/reply", "<#it> dc:created '2' ; sn:text 'Second' .");

        String queryId = runQuery(readRequest("thread.rq", "kim")
                .setPriority(QueryPriority.BATCH)
                .setParameters(Map.of("post", RdfTerm.ofIri(pods.getOrigin() + "/kim/post#it"))));

        assertThat(listValues(client.getRows(queryId, 0, 20), "text", "parent"))
                .map(row -> row.replace(pods.getOrigin(), ""))
                .containsExactly("First /kim/post#it", "Second /lee/reply#it");
    }

    @Test
    void feedFailsWithoutItsBlockList() throws IOException {
        pods.addTriples("/frank/profile", "<#me> sn:blockList <failing#it> ; sn:follows </bob/profile#me> .");

        assertThat(PromiseAssertions.readEvents(client.submitQuery(
                        createFeedRequest("frank", Instant.EPOCH, null).build())))
                .last()
                .asString()
                .contains("REQUIRED_DOCUMENT_UNAVAILABLE", "/frank/failing");
    }

    @Test
    void wholePodQueryReadsThatPodOnly() throws IOException {
        String pod = pods.getOrigin() + "/bob/";

        String queryId = runQuery(readRequest("whole-pod.rq", "bob")
                .setSeeds(List.of(pod))
                .setReachability(new Reachability(null, "ldp:contains*", List.of(pod))));

        assertThat(listValues(client.getRows(queryId, 0, 20), "document", "tripleCount"))
                .map(row -> row.replace(pod, "/"))
                .containsExactly("/ 3", "/posts/ 3", "/posts/1 5", "/posts/2 3", "/posts/3 3", "/profile 4");
    }

    @Test
    void manifestCommandExplainsMissingPost() throws IOException {
        String queryId = runQuery(readRequest("homepage.rq", "alice"));

        String output = runProcess(Commands.createLtqProcess(List.of(
                "manifest",
                "--server=" + cluster.getNode("node-0").getUrl(),
                "--url-prefix=" + pods.getOrigin() + "/carol/posts/",
                "--",
                queryId)));

        assertThat(Json.MAPPER.readValue(output, Manifest.class).documents())
                .singleElement()
                .extracting(
                        ManifestEntry::outcome,
                        ManifestEntry::reason,
                        ManifestEntry::httpStatus,
                        ManifestEntry::discoveredFrom)
                .containsExactly(Outcome.FAILED, Reason.HTTP_ERROR, 500, pods.getOrigin() + "/carol/profile");
    }

    @Test
    void embeddedExampleListsPod() throws IOException {
        assertThat(runExample("EmbeddedExample", pods.getOrigin() + "/bob/").lines())
                .contains(pods.getOrigin() + "/bob/posts/3")
                .endsWith("COMPLETE with 6 manifest entries");
    }

    @Test
    void clusterExamplePrintsPagesAndFailedDocuments() throws IOException {
        Path queryFile = Files.writeString(
                directory.resolve("query.rq"),
                readRequest("authoritative-homepage.rq", "alice").build().query());
        Path tokenFile = Files.writeString(directory.resolve("token"), "ignored-without-issuer\n");

        assertThat(runExample(
                        "ClusterExample",
                        cluster.getNode("node-0").getUrl().toString(),
                        queryFile.toString(),
                        tokenFile.toString()))
                .containsSubsequence(
                        "PARTIAL with 3 rows", "Post 3", "Post 1", "Rows from index 20", "/carol/posts/1 HTTP_ERROR");
    }

    /** {@code lastRow} is that of the previous page, or null. */
    private static QueryRequest.Builder createFeedRequest(String user, Instant since, Map<String, RdfTerm> lastRow)
            throws IOException {
        Map<String, RdfTerm> parameters = new HashMap<>(createCursor(lastRow));
        parameters.put("me", RdfTerm.ofIri(pods.getOrigin() + "/" + user + "/profile#me"));
        parameters.put("since", createDateTime(since.toString()));
        return readRequest("feed.rq", user).setRequired("sn:blockList").setParameters(parameters);
    }

    private static Map<String, RdfTerm> createCursor(Map<String, RdfTerm> lastRow) {
        String lastPost = lastRow == null ? "" : lastRow.get("post").value();
        return Map.of(
                "until",
                lastRow == null ? createDateTime("9999-01-01T00:00:00Z") : lastRow.get("modified"),
                "lastPost",
                RdfTerm.ofLiteral(lastPost, null, null));
    }

    private static List<String> listTexts(List<Map<String, RdfTerm>> rows) {
        return rows.stream().map(row -> row.get("text").value()).toList();
    }

    private static RdfTerm createDateTime(String text) {
        return RdfTerm.ofLiteral(text, "http://www.w3.org/2001/XMLSchema#dateTime", null);
    }

    private static RowPage readFeed(QueryRequest.Builder request, int maxUrlCount) {
        String queryId = runQuery(request);
        // How many are speculative depends on the order of the responses.
        assertThat(client.getManifest(queryId).documents())
                .filteredOn(entry -> !Boolean.TRUE.equals(entry.speculative()))
                .hasSizeLessThanOrEqualTo(maxUrlCount);
        return client.getRows(queryId, 0, 20);
    }

    private static QueryRequest.Builder readRequest(String fileName, String user) throws IOException {
        String base = "BASE <" + pods.getOrigin() + "/" + user + "/profile>\n";
        return QueryRequest.newBuilder(
                        base + Files.readString(HOME.resolve("examples/queries").resolve(fileName)))
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))
                .setTimeoutMs(60_000)
                .setFetchTimeoutMs(60_000);
    }

    /** Returns the id of the ended query. */
    private static String runQuery(QueryRequest.Builder request) {
        try (QueryStream stream = client.submitQuery(request.build())) {
            QueryEvent.Accepted accepted = (QueryEvent.Accepted) stream.readEvent();
            stream.forEach(event -> assertThat(event).isNotInstanceOf(QueryEvent.Failure.class));
            return accepted.id();
        }
    }

    /** Returns, for each row, the values of {@code variables} separated by spaces. */
    private static List<String> listValues(RowPage page, String... variables) {
        return page.rows().stream()
                .map(row -> Stream.of(variables)
                        .map(variable -> row.get(variable).value())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static String runExample(String className, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                "cli/target/lib/*",
                "examples/src/main/java/io/ltq/examples/" + className + ".java"));
        command.addAll(List.of(arguments));
        return runProcess(new ProcessBuilder(command).directory(HOME.toFile()));
    }

    private static String runProcess(ProcessBuilder builder) throws IOException {
        Path errorFile = directory.resolve("stderr.log");
        Process process = builder.redirectError(errorFile.toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue())
                .as(Files.readString(errorFile))
                .isZero();
        return output;
    }
}
