package io.ltq.bench.oracle;

import static io.ltq.bench.oracle.TestDocuments.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reachability.Rule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityClosureTest {
    private static final Map<String, String> WEB = Map.of(
            "a", """
                 <#me> :knows <b#me>; :list [ :item <item> ]; :moved <old>; <http://www.w3.org/ns/pim/space#storage> <root> .
                 <b#me> :post <post1> . <fan#me> :likes <#me> . <c#me> :post <claimed> .""",
            "b", "<#me> :knows <c#me>; :post <post2> . <self> :same <self>, <other> .",
            "c", "<#me> :knows <a#me>; :post <post3> .",
            "new", "<old> :post <post4> .",
            "root", "<> <http://www.w3.org/ns/ldp#contains> <member> .");

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            :knows/:post; a b post1 post2
            :knows/:knows/:post; a b c post3
            :knows*; a b c
            :knows?/:post; a b post1 post2
            (:knows|^:likes)+; a b c fan
            ^(^:post/^:knows); a b post1 post2
            :list/:item; a item
            :moved/:post; a old new post4
            !(:knows|:moved|^:knows); a root fan
            """)
    void followsEveryPrefixOfPath(String path, String expectedNames) {
        assertThat(computeNames("ASK {}", Reachability.ofPath(path)))
                .containsExactlyInAnyOrder(expectedNames.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            QUERY; <a#me> :knows ?f; a
            QUERY; <a#me> :knows ?f . ?f :post ?p; a b
            QUERY; <a#me> :knows/:post ?p FILTER NOT EXISTS { ?p a :Draft }; a b post1 post2
            QUERY; ?x :likes <a#me> OPTIONAL { ?x ?p ?o }; a fan
            QUERY; VALUES ?me { <a#me> } ?me :knows ?f . ?f :post ?p; a b
            QUERY; <a#me> :knows <b#me> . <b#me> :post ?p; a
            QUERY; <a#me> :knows+ ?f; a b c
            MATCH; ?x :knows ?y; a b c
            MATCH; <a#me> :knows ?y . ?z :same ?z; a b self
            MATCH; ?x :list/:item ?y; a item
            SOLID; ?x :likes ?y; a fan root member
            NONE; ?s ?p ?o; a
            """)
    void derivesLinksFromQuery(Rule rule, String pattern, String expectedNames) {
        assertThat(computeNames("SELECT * { " + pattern + " }", Reachability.ofRule(rule)))
                .containsExactlyInAnyOrder(expectedNames.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            QUERY; <a#me> :knows ?f; a more
            QUERY; <a#me> :knows ?f . ?f :post ?p . ?p :text ?t; a more b card post1 post2
            QUERY; <a#me> :album ?d GRAPH ?d { ?s a ?t }; a more album
            QUERY; <a#me> :album/:part* ?d OPTIONAL { GRAPH ?d { ?s a ?t } }; a more album about photo
            QUERY; <a#me> :album ?d GRAPH ?other { ?s a ?t }; a more
            SOLID; ?x a ?type . ?y solid:forClass ?class; a more deeper preferences unrelated registration
            MATCH; ?x a ?type; a Person
            """)
    void followsExtendedProfilesAndGraphNames(Rule rule, String pattern, String expectedNames) {
        DocumentGraphs documents = TestDocuments.parseDocuments(Map.of(
                "a", """
                     <#me> a <Person>; rdfs:seeAlso <more>; :album <album>; pim:preferencesFile <preferences> .
                     <#other> foaf:isPrimaryTopicOf <unrelated> . <registration> solid:forClass <Image> .""",
                "more", "<a#me> :knows <b#me>; rdfs:seeAlso <deeper> .",
                "b", "<#me> foaf:isPrimaryTopicOf <card>; :post <post1> .",
                "card", "<b#me> :post <post2> .",
                "album", "<> :part <photo>; rdfs:seeAlso <about> ."));

        assertThat(computeNames("SELECT * { " + pattern + " }", Reachability.ofRule(rule), documents))
                .containsExactlyInAnyOrder(expectedNames.split(" "));
    }

    @Test
    void derivesNoSeedFromClass() {
        String sparql = "SELECT * { <a#me> a <Person> . ?registration solid:forClass <Image> }";

        assertThat(new RequestDefaults(QueryRequest.newBuilder(sparql).build(), TestDocuments.parseQuery(sparql))
                        .resolveSeeds())
                .containsExactly(BASE + "a#me");
    }

    @Test
    void narrowsLinksButNotSeedsOrRedirectTargets() {
        Reachability narrowed = new Reachability(Rule.ALL, null, List.of(BASE + "o", BASE + "v"));

        assertThat(computeNames("ASK {}", narrowed)).containsExactlyInAnyOrder("a", "old", "new", "vocabulary");
    }

    @Test
    void doesNotStepIntoRedirectTargetByLinkOutsideScope() {
        DocumentGraphs documents = TestDocuments.parseDocuments(
                Map.of("a", "<#me> :p <old> . <old> :q <new#it> .", "new", "<#it> :r <other> ."));
        documents.addRedirect(BASE + "old", BASE + "new");
        Reachability narrowed = new Reachability(Rule.PATH, ":p/:q/:r", List.of(BASE + "o"));

        assertThat(ReachabilityClosure.computeUrls(
                        TestDocuments.parseQuery("ASK {}"), List.of(BASE + "a#me"), narrowed, documents))
                .containsExactlyInAnyOrder(BASE + "a", BASE + "old", BASE + "new");
    }

    private static List<String> computeNames(String sparql, Reachability reachability) {
        DocumentGraphs documents = TestDocuments.parseDocuments(WEB);
        documents.addRedirect(BASE + "old", BASE + "new");
        return computeNames(sparql, reachability, documents);
    }

    private static List<String> computeNames(String sparql, Reachability reachability, DocumentGraphs documents) {
        return ReachabilityClosure.computeUrls(
                        TestDocuments.parseQuery(sparql), List.of(BASE + "a#me"), reachability, documents)
                .stream()
                .map(url -> url.replace(BASE, ""))
                .toList();
    }
}
