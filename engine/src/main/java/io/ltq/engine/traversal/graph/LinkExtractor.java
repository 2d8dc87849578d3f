package io.ltq.engine.traversal.graph;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.LinkRule;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.reachability.PatternRule;
import java.util.List;
import java.util.Optional;
import org.apache.jena.graph.Triple;
import org.jspecify.annotations.Nullable;

/**
 * Applies a rule to the documents read, and adds the documents that it reaches to the {@link DocumentTable}. Whenever
 * it has no work, the table is closed under the rule. Confined to the query's thread.
 */
public interface LinkExtractor {
    /** A triple of the document at {@code documentUrl} whose object was not fetched. */
    record UnfollowedLink(Triple triple, String documentUrl) {}

    /** Creates the extractor for {@code rule}. The seeds' documents must be in {@code documents}, without outcomes. */
    static LinkExtractor create(LinkRule rule, TermDictionary dictionary, DocumentTable documents) {
        return rule instanceof PathAutomaton automaton
                ? new PathLinkExtractor(automaton, dictionary, documents, null)
                : new PatternLinkExtractor((PatternRule) rule, dictionary, documents);
    }

    /** Creates an extractor that adds a linked document to the table only once {@code gate} has released it. */
    static LinkExtractor createGated(
            PathAutomaton automaton, TermDictionary dictionary, DocumentTable documents, LinkGate gate) {
        return new PathLinkExtractor(automaton, dictionary, documents, gate);
    }

    /** Returns selectors that together cover every triple that the rule can use. */
    List<TripleSelector> getSelectors();

    /** Queues the work that follows from the outcome of {@code document}. */
    void onDocumentSettled(Document document);

    /** Returns links of the unread {@code document} that the rule is certain to follow, or null if it knows of none. */
    default @Nullable OutgoingLinks findCertainLinks(Document document) {
        return null;
    }

    /** Returns a link that the rule would follow, if it stood in a document where the rule looks for it. */
    default Optional<UnfollowedLink> findUnfollowedLink() {
        return Optional.empty();
    }

    boolean hasWork();

    /** Does about {@code stepBudget} steps of the queued work, and returns the number done. */
    int runSteps(int stepBudget);

    long getRetainedBytes();
}
