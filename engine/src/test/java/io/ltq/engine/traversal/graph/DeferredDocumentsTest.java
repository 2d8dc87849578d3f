package io.ltq.engine.traversal.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.evaluation.QueryPlan;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.reachability.DocumentScope;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredDocumentsTest {
    private static final String URL = "https://pods.test/like1";
    private static final DocumentOutcome.Read OUTCOME =
            new DocumentOutcome.Read(1, 2, 3, 4, Access.ANONYMOUS, 5, false);

    private final TermDictionary dictionary = new TermDictionary();
    private final List<String> rows = new ArrayList<>();
    private final Evaluator evaluator = QueryPlan.compile(
                    "SELECT ?name { ?post <urn:like> ?like . ?like <urn:name> ?name }")
            .createEvaluator(
                    dictionary,
                    0,
                    (terms, sortKey, rank, support) ->
                            rows.add(dictionary.decodeTerm(terms[0]).value()));
    private final int like = dictionary.internIri("urn:like");
    private final int name = dictionary.internIri("urn:name");
    private final int link = dictionary.internIri("urn:link");
    private final PredicateFilter filter = PredicateFilter.of(dictionary, IntList.of(like, name, link));
    private final DocumentTable documents = new DocumentTable(dictionary, DocumentScope.UNRESTRICTED, unused -> {});
    private final Document seed = documents.addSeed("https://pods.test/seed");
    private final Document document = documents.addSeed(URL);
    private final EvaluatorFeed feed = new EvaluatorFeed(dictionary, documents, evaluator);
    private final DeferredDocuments deferred = new DeferredDocuments(
            dictionary,
            documents,
            feed,
            filter,
            List.of(new TripleSelector(TermDictionary.NONE, link, TermDictionary.NONE)));

    @BeforeEach
    void matchLeafPatternOnce() {
        evaluator.addDocument(seed.getIndex(), seed.getUrlTerm());
        evaluator.addTriple(seed.getUrlTerm(), name, seed.getUrlTerm(), seed.getIndex());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "ab", "abc", "abcd"})
    void internsTermsOnlyOnceRowLinksToDocument(String text) {
        int termCount = dictionary.getSize();

        assertThat(tryDefer("<#it> <urn:name> '" + text + "' .")).isTrue();
        assertThat(dictionary.getSize()).isEqualTo(termCount);

        addLike(URL + "#it");
        assertThat(rows).containsExactly(text);
        assertThat(document.getOutcome()).isEqualTo(OUTCOME);
    }

    @Test
    void decodesDocumentForPin() {
        assertThat(tryDefer("<> <urn:name> <urn:link> .")).isTrue();

        deferred.decodeDocument(document);

        assertThat(Derivations.copyDocument(documents, document).triples())
                .containsExactly(document.getUrlTerm(), name, link);
        addLike(URL);
        assertThat(rows).containsExactly("urn:link");
    }

    @Test
    void doesNotDeferDocumentToWhichRowLinks() {
        addLike(URL + "#other");

        assertThat(tryDefer("<#it> <urn:name> 'a' .")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<like> <urn:name> 1",
                "<like10> <urn:name> 1",
                "<like#it> <urn:name> 1",
                "[] <urn:name> 1",
                "<#it> <urn:link> 1",
                "<#it> <urn:like> 1"
            })
    void doesNotDeferForeignSubjectOrPredicateThatIsNeededAtOnce(String triple) {
        assertThat(tryDefer("<#it> <urn:name> 'a' . " + triple + " .")).isFalse();
    }

    private boolean tryDefer(String turtle) {
        SourceDocument source = new SourceDocument(URL, "text/turtle", (turtle + " ".repeat(50)).getBytes(UTF_8));
        boolean isDeferred = deferred.tryDefer(
                document, OUTCOME, new TripleBlockWriter().writeBlock(source, filter.getPredicates()));
        feed.addDocument(document);
        return isDeferred;
    }

    private void addLike(String iri) {
        evaluator.addTriple(seed.getUrlTerm(), like, dictionary.internIri(iri), seed.getIndex());
        assertThat(evaluator.runSlice(1_000)).isFalse();
    }
}
