package io.ltq.engine.traversal.graph;

import io.ltq.engine.rdf.ByteStringTable;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The links that a walk has found to URLs that may not be fetched yet. Most never will be, so they are indexed by the
 * hash of their URL, which gets neither a term nor a document. Confined to the query's thread.
 */
final class HeldLinks {
    private static final int BYTES_PER_LINK = 56;

    /** The step along {@code edge} into {@code state}, which the walk of {@code visit} found in {@code supplier}. */
    static final class Link {
        final long edge;
        final int state;
        final Visit visit;
        final Document supplier;
        private @Nullable Link next;

        Link(long edge, int state, Visit visit, Document supplier) {
            this.edge = edge;
            this.state = state;
            this.visit = visit;
            this.supplier = supplier;
        }
    }

    private final TermDictionary dictionary;
    private final Int2ObjectOpenHashMap<Link> linksByUrlHash = new Int2ObjectOpenHashMap<>();
    private int linkCount;

    HeldLinks(TermDictionary dictionary) {
        this.dictionary = dictionary;
    }

    /** Adds {@code link}, whose URL is the first {@code urlLength} bytes of its target. */
    void addLink(Link link, int urlLength) {
        link.next = linksByUrlHash.put(hashPrefix(EdgeIndex.getTarget(link.edge), urlLength), link);
        linkCount++;
    }

    /** Removes the links to {@code urlTerm}, and rarely some to other URLs, and passes them to {@code consumer}. */
    void removeLinks(int urlTerm, Consumer<Link> consumer) {
        Link link = linksByUrlHash.remove(hashPrefix(urlTerm, dictionary.getLength(urlTerm)));
        for (; link != null; link = link.next) {
            linkCount--;
            consumer.accept(link);
        }
    }

    long getRetainedBytes() {
        return (long) BYTES_PER_LINK * linkCount;
    }

    private int hashPrefix(int term, int length) {
        return ByteStringTable.hashBytes(dictionary.getArray(term), dictionary.getOffset(term), length);
    }
}
