package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.BodyId;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.RemoteContext;
import io.ltq.engine.rdf.jsonld.SharedContexts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each parse is a query of its own. A context with the id of one body and the text {@link #MALFORMED} shows a cache hit. */
class SharedContextsTest {
    private static final String ORIGIN = "https://pod.example/";
    private static final String MALFORMED = "";

    private final SharedContexts shared = new SharedContexts(1 << 20);
    private final Map<String, RemoteContext> contextsByUrl = new HashMap<>();

    @Test
    void compilesEqualBodiesOnceUnderAnyUrl() {
        putContext("a/context", "{'name': 'urn:first'}", "body", null);
        putContext("b/context", MALFORMED, "body", null);
        putContext("c/context", "{'name': 'urn:second'}", "other body", null);

        assertThat(readPredicate("a/")).isEqualTo("urn:first");
        assertThat(readPredicate("b/")).isEqualTo("urn:first");
        assertThat(readPredicate("c/")).isEqualTo("urn:second");
    }

    @Test
    void sharesCredentialedContextOnlyWithItsUser() {
        putContext("a/context", "{'name': 'urn:first'}", "body", "alice");
        readPredicate("a/");

        putContext("a/context", MALFORMED, "body", "alice");
        assertThat(readPredicate("a/")).isEqualTo("urn:first");
        putContext("a/context", MALFORMED, "body", "bob");
        assertThat(parseDocument("a/").result()).isInstanceOf(ParseResult.Malformed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"['terms', {'other': 'urn:other'}]", "{'@import': 'terms'}"})
    void usesQuerysOwnVersionOfNestedContext(String outer) {
        putContext("a/context", outer, "outer", null);
        putContext("a/terms", "{'name': 'urn:first'}", "first", null);
        readPredicate("a/");

        putContext("a/context", MALFORMED, "outer", null);
        assertThat(readPredicate("a/")).isEqualTo("urn:first");

        putContext("a/context", outer, "outer", null);
        putContext("a/terms", "{'name': 'urn:second'}", "second", null);
        assertThat(readPredicate("a/")).isEqualTo("urn:second");

        putContext("b/context", outer, "outer", null);
        assertThat(parseDocument("b/").result()).hasFieldOrPropertyWithValue("url", ORIGIN + "b/terms");
        contextsByUrl.remove(ORIGIN + "a/terms");
        assertThat(parseDocument("a/").result()).hasFieldOrPropertyWithValue("url", ORIGIN + "a/terms");
    }

    @Test
    void resolvesScopedContextAgainstItsOwnUrl() {
        for (String directory : new String[] {"a/", "b/"}) {
            putContext(directory + "context", "{'name': {'@id': 'urn:name', '@context': 'terms'}}", "body", null);
            assertThat(parseDocument(directory).result())
                    .hasFieldOrPropertyWithValue("url", ORIGIN + directory + "terms");
        }
    }

    @Test
    void sharesNoContextThatDependsOnItsDocument() {
        for (String directory : new String[] {"a/", "b/"}) {
            putContext(directory + "context", "{'@vocab': './'}", "body", null);
            assertThat(readPredicate(directory)).isEqualTo(ORIGIN + directory + "name");
        }
    }

    private void putContext(String path, String value, String bodyName, @Nullable String user) {
        contextsByUrl.put(
                ORIGIN + path,
                new RemoteContext(
                        ORIGIN + path, encodeJson("{'@context': " + value + "}"), new BodyId(bodyName, user)));
    }

    private String readPredicate(String directory) {
        return parseDocument(directory).graph().find().next().getPredicate().getURI();
    }

    private ParsedGraph parseDocument(String directory) {
        byte[] body = encodeJson("{'@context': 'context', '@id': '#it', 'name': 'A'}");
        return ParsedGraph.parseSource(
                new SourceDocument(ORIGIN + directory + "document", "application/ld+json", body),
                new JsonLdContexts(contextsByUrl::get, shared));
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
