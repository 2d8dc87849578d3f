package io.ltq.system.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.Reachability;
import io.ltq.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A feed over the containers of Community Solid Server, which list the time at which each member was modified. */
@EnabledIfSystemProperty(
        named = "ltq.interop",
        matches = "true",
        disabledReason = "needs npm packages; run .ci/interop")
class SolidFeedTest {
    private static final int FOLLOWEE_COUNT = 8;
    private static final int POSTS_PER_FOLLOWEE = 40;
    private static final int TIMEOUT_MS = 120_000;

    @TempDir
    private Path directory;

    @Test
    void readsNewestTwentyPostsOfEightFolloweesInAtMostSixtyRequests() throws IOException {
        List<String> names = IntStream.rangeClosed(0, FOLLOWEE_COUNT)
                .mapToObj(index -> "user" + index)
                .toList();
        try (SolidServer server = new SolidServer(directory.resolve("solid"), names);
                TestCluster cluster = TestCluster.start(
                        directory.resolve("cluster"),
                        1,
                        List.of("--allowed-origins-only", "--allow-origin=" + server.getOrigin()))) {
            writePods(names);
            QueryRequest request = QueryRequest.newBuilder("""
                            PREFIX ex: <urn:example:>
                            SELECT ?text {
                              <%s> ex:follows ?author .
                              ?author ex:posts ?container .
                              ?container <http://www.w3.org/ns/ldp#contains> ?post .
                              ?post <http://purl.org/dc/terms/modified> ?modified ; ex:text ?text .
                            }
                            ORDER BY DESC(?modified) LIMIT 20
                            """.formatted(server.getUrl("user0/profile/card#me")))
                    .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))
                    .setTimeoutMs(TIMEOUT_MS)
                    .setFetchTimeoutMs(TIMEOUT_MS)
                    .build();

            List<String> texts = new ArrayList<>();
            try (QueryStream events = cluster.createClient().submitQuery(request)) {
                for (QueryEvent event : events) {
                    if (event instanceof QueryEvent.Row row) {
                        texts.add(row.bindings().get("text").value());
                    } else if (event instanceof QueryEvent.End end) {
                        assertThat(end.status()).as("%s", end).isEqualTo(Completeness.COMPLETE);
                    }
                }
            }

            assertThat(texts)
                    .isEqualTo(IntStream.range(0, 20)
                            .mapToObj(age -> "post " + age)
                            .toList());
            assertThat(server.listArrivalNanos("/user")).hasSizeLessThanOrEqualTo(60);
        }
    }

    /** Writes the server's files, because only a file's time sets {@code dc:modified}. Post 0 is the newest. */
    private void writePods(List<String> names) throws IOException {
        List<Integer> ages =
                IntStream.range(0, FOLLOWEE_COUNT * POSTS_PER_FOLLOWEE).boxed().collect(Collectors.toList());
        Collections.shuffle(ages, new Random(1));
        Iterator<Integer> nextAges = ages.iterator();
        for (String name : names.subList(1, names.size())) {
            appendToProfile(names.get(0), "<#me> <urn:example:follows> </" + name + "/profile/card#me> .");
            appendToProfile(name, "<#me> <urn:example:posts> <../posts/> .");
            Path container = Files.createDirectory(getPodDirectory(name).resolve("posts"));
            Files.writeString(container.resolve(".acl"), """
                    PREFIX acl: <http://www.w3.org/ns/auth/acl#>
                    <#public> a acl:Authorization ; acl:accessTo <./> ; acl:default <./> ; acl:mode acl:Read ;
                        acl:agentClass <http://xmlns.com/foaf/0.1/Agent> .
                    """);
            for (int index = 0; index < POSTS_PER_FOLLOWEE; index++) {
                int age = nextAges.next();
                Path post = Files.writeString(
                        container.resolve(index + ".ttl"), "<> <urn:example:text> 'post " + age + "' .");
                Files.setLastModifiedTime(post, FileTime.from(Instant.ofEpochSecond(1_700_000_000L - 60L * age)));
            }
        }
    }

    private void appendToProfile(String name, String turtle) throws IOException {
        Files.writeString(getPodDirectory(name).resolve("profile/card$.ttl"), "\n" + turtle, StandardOpenOption.APPEND);
    }

    private Path getPodDirectory(String name) {
        return directory.resolve("solid/data").resolve(name);
    }
}
