package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.rdf.ResponseLinks;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepresentationTest extends LoopbackFixture {
    @ParameterizedTest
    @EnumSource
    void requestsAndCachesEachRepresentationSeparately(Protocol protocol) {
        TestServer server = startServer(
                protocol,
                call -> call.sendResponse(
                        200,
                        String.join("|", call.headers().getAll("accept")).getBytes(UTF_8),
                        "cache-control",
                        "max-age=60"));
        List<Representation> representations = Stream.of(Representation.values())
                .filter(representation -> representation != Representation.TOKEN_GRANT)
                .toList();
        String url = server.getOrigin() + "/a/doc";

        for (int round = 0; round < 2; round++) {
            assertThat(representations.stream()
                            .map(representation -> getBodyText(fetchRepresentation(this, url, representation))))
                    .containsExactlyElementsOf(representations.stream()
                            .map(Representation::getAcceptHeader)
                            .toList());
        }
        assertThat(server.calls)
                .extracting(TestServer.Call::path)
                .containsExactly("/a/doc", "/a/doc", "/a/doc", "/a/doc", "/a/doc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"#grant", "#issuer", "#listed-issuer"})
    void requestsDocumentWhateverOtherFragmentItsUrlHas(String fragment) {
        TestServer server = startServer(Protocol.HTTP_1, Call::sendTurtle);

        assertThat(fetchDocument(server.getOrigin() + "/a/doc" + fragment)).isInstanceOf(FetchResult.Fetched.class);

        assertThat(server.calls)
                .extracting(call -> call.headers().get("accept"))
                .containsExactly(Representation.RDF.getAcceptHeader());
    }

    /** Node Solid Server converts a stored type to Turtle only if the request does not accept that type. */
    @ParameterizedTest
    @CsvSource({
        "text/html,text/turtle",
        "application/xhtml+xml,text/turtle",
        "text/n3,text/turtle",
        "application/n3,text/turtle",
        "application/ld+json,application/ld+json"
    })
    void makesServerConvertRdfaAndNotation3(String storedType, String expectedType) {
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            boolean isExcluded =
                    List.of(call.headers().get("accept").split(",")).contains(storedType + ";q=0");
            call.sendTurtle("content-type", isExcluded ? "text/turtle" : storedType);
        });

        assertThat(fetchDocument(server.getOrigin() + "/a/doc"))
                .isInstanceOfSatisfying(
                        FetchResult.Fetched.class,
                        document -> assertThat(document.contentType()).isEqualTo(expectedType));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "text/turtle, text/turtle|text/turtle",
                "text/plain; charset=\"latin1\",text/html, text/turtle; charset=utf-8|text/turtle; charset=utf-8",
                "application/ld+json; profile=\"a, text/html\"|application/ld+json; profile=\"a, text/html\"",
                "text/turtle; version=1,2|text/turtle; version=1,2"
            })
    void usesLastOfJoinedContentTypes(String fieldValue, String expectedType) {
        TestServer server = startServer(Protocol.HTTP_1, call -> call.sendTurtle("content-type", fieldValue));

        assertThat(fetchDocument(server.getOrigin() + "/a/doc"))
                .isInstanceOfSatisfying(
                        FetchResult.Fetched.class,
                        document -> assertThat(document.contentType()).isEqualTo(expectedType));
    }

    @Test
    void followsAlternateOnlyForContextThatIsNotJson() {
        String links = "<feed>; rel=alternate; type=\"application/atom+xml\", "
                + "</docs/context.jsonld>; rel=\"alternate\"; type=\"application/ld+json\"";
        String origin = startServer(
                        Protocol.HTTP_1,
                        call -> call.sendTurtle("content-type", call.path().substring(1), "link", links))
                .getOrigin();

        assertThat(fetchContext(origin + "/text/html"))
                .isEqualTo(new FetchResult.Redirected(origin + "/docs/context.jsonld"));
        assertThat(fetchContext(origin + "/application/json")).isInstanceOf(FetchResult.Fetched.class);
        assertThat(fetchDocument(origin + "/text/html")).isEqualTo(new FetchResult.NotRdf("text/html"));
    }

    @Test
    void returnsContextOfAnyMediaType() {
        String origin = startServer(Protocol.HTTP_1, call -> call.sendTurtle("content-type", "text/plain"))
                .getOrigin();

        assertThat(fetchContext(origin + "/a/context")).isInstanceOf(FetchResult.Fetched.class);
    }

    @ParameterizedTest
    @CsvSource({"type, first", ResponseLinks.CONTEXT + ", second"})
    void keepsLinkedContextUnlessRevalidationNamesAnother(String relation, String expectedContext) {
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            if (call.headers().contains("if-none-match")) {
                call.sendResponse(304, new byte[0], "link", "<second>; rel=\"" + relation + "\"");
            } else {
                String link = "<first>; rel=\"" + ResponseLinks.CONTEXT + "\"";
                call.sendResponse(
                        200, new byte[1 << 20], "content-type", "application/json", "etag", "\"1\"", "link", link);
            }
        });
        String container = server.getOrigin() + "/a/";
        fetchDocument(container + "doc");

        assertThat(fetchDocument(container + "doc"))
                .hasFieldOrPropertyWithValue(
                        "contentType",
                        ResponseLinks.replaceTargets(
                                "application/json", ResponseLinks.CONTEXT, List.of(container + expectedContext)));
        assertThat(server.calls).anyMatch(call -> call.headers().contains("if-none-match"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "<?page=2>; rel=next | ?page=2",
                "<x>; rel=type, <?page=2#top>; REL=\"last NEXT\" | ?page=2",
                "<?page=2>; rel=\"next memento\" |",
                "<?page=2>; rel=next; anchor=\"other\" |",
                "<next>; rel=prev |",
                "<mailto:next@pods.test>; rel=next |"
            })
    void keepsLinkToNextPage(String link, @Nullable String expectedSuffix) {
        String url = startServer(Protocol.HTTP_1, call -> call.sendTurtle("link", link))
                        .getOrigin() + "/a/";

        assertThat(ResponseLinks.findNextPage(((FetchResult.Fetched) fetchDocument(url)).contentType()))
                .isEqualTo(expectedSuffix == null ? null : url + expectedSuffix);
    }

    /** Names {@code representation} in the session's context or in the URL, as its callers do. */
    static FetchResult fetchRepresentation(LoopbackFixture fixture, String url, Representation representation) {
        if (!representation.isIssuerResponse()) {
            return fixture.fetchDocument(representation.qualifyUrl(url));
        }
        long nowNanos = System.nanoTime();
        FetchContext context = new FetchContext(
                        "user", null, nowNanos, nowNanos + MINUTES.toNanos(1), GENEROUS_TIMEOUT_MS, 60)
                .withRepresentation(representation);
        CompletableFuture<FetchResult> response = new CompletableFuture<FetchResult>().orTimeout(1, MINUTES);
        try (FetchSession session =
                fixture.getFetcher().openSession(context, (requestId, result) -> response.complete(result))) {
            session.requestDocument(0, url, FetchPriority.URGENT);
            session.flushRequests();
            return response.join();
        }
    }

    private FetchResult fetchContext(String url) {
        return fetchDocument(Representation.JSON_LD_CONTEXT.qualifyUrl(url));
    }
}
