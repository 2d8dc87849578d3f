package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.VisitTable.NO_VISIT;

import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;

/**
 * The links from the documents of one table to their next pages. A page that is read makes its successor reachable,
 * whichever link led to it. Confined to the query's thread.
 *
 * <p>The log holds a pinned page's link as its last triple, with the predicate {@link #LOGGED_PREDICATE}.
 */
public final class PageLinks {
    /** A literal, which no parser yields as a predicate. */
    private static final Node LOGGED_PREDICATE = NodeFactory.createLiteralString("next");

    private static final int BYTES_PER_LINK = 80;

    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final Int2IntMap urlTermsByIndex = new Int2IntOpenHashMap(0);
    private final Int2ObjectMap<Document> nextPagesByIndex = new Int2ObjectOpenHashMap<>(0);
    private boolean isFollowing = true;

    PageLinks(TermDictionary dictionary, DocumentTable documents) {
        this.dictionary = dictionary;
        this.documents = documents;
    }

    /** Keeps later pages out of the table. Their links are still recorded, for the {@code required} path. */
    public void disableFollowing() {
        isFollowing = false;
    }

    /** Must precede the outcome of {@code page}. Ignores the {@code urlTerm} NONE. */
    public void recordLink(Document page, int urlTerm) {
        if (urlTerm != NONE) {
            urlTermsByIndex.put(page.getIndex(), urlTerm);
        }
    }

    /** Records the link in the {@code loggedTriples} of {@code page}, if any, and returns the other triples. */
    public int[] restoreLink(Document page, int[] loggedTriples) {
        int length = loggedTriples.length;
        if (length == 0 || loggedTriples[length - 2] != dictionary.internNode(LOGGED_PREDICATE)) {
            return loggedTriples;
        }
        recordLink(page, loggedTriples[length - 1]);
        return Arrays.copyOf(loggedTriples, length - 3);
    }

    /** Returns the triples of {@code page}, followed by its link if it has one. */
    int[] copyLoggedTriples(Document page) {
        int[] triples = page.copyTriples();
        int urlTerm = findUrlTerm(page);
        if (urlTerm == NONE) {
            return triples;
        }
        int[] loggedTriples = Arrays.copyOf(triples, triples.length + 3);
        loggedTriples[triples.length] = page.getUrlTerm();
        loggedTriples[triples.length + 1] = dictionary.internNode(LOGGED_PREDICATE);
        loggedTriples[triples.length + 2] = urlTerm;
        return loggedTriples;
    }

    /** Returns the URL of the page after {@code page}, or NONE unless that was read and links to one. */
    public int findUrlTerm(Document page) {
        return urlTermsByIndex.isEmpty() || !page.isRead() ? NONE : urlTermsByIndex.getOrDefault(page.getIndex(), NONE);
    }

    /** Returns the document of the page after {@code page}, or null if there is none within the scope. */
    @Nullable
    Document findNextPage(Document page) {
        return nextPagesByIndex.isEmpty() ? null : nextPagesByIndex.get(page.getIndex());
    }

    /** Adds the next page of {@code page}, which has just got its outcome, to the table. */
    void followLink(Document page) {
        int urlTerm = isFollowing ? findUrlTerm(page) : NONE;
        Document nextPage = urlTerm == NONE ? null : documents.addLink(NONE, NONE, urlTerm, page, NO_VISIT);
        if (nextPage != null) {
            nextPagesByIndex.put(page.getIndex(), nextPage);
        }
    }

    long getRetainedBytes() {
        return (long) BYTES_PER_LINK * urlTermsByIndex.size();
    }
}
