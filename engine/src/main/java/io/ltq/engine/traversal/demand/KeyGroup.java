package io.ltq.engine.traversal.demand;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.traversal.graph.LinkGate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** The links that a threshold before {@link #key} would hold back. Confined to the query's thread. */
final class KeyGroup {
    final int key;
    private final IntArrayList urlTerms = new IntArrayList(2);
    private int listedCount;
    private int releasedCount;

    // The last comparison with a threshold. No key is after the initial one, NONE.
    private int comparedThreshold = NONE;
    private boolean isAfterThreshold;

    KeyGroup(int key) {
        this.key = key;
    }

    void addLink(int urlTerm, boolean isListed) {
        urlTerms.add(urlTerm);
        listedCount += isListed ? 1 : 0;
    }

    /** Returns the number of rows expected of this key: one per listed member, or one for all links of a known row. */
    int getExpectedRowCount() {
        return Math.max(1, listedCount);
    }

    boolean hasUnreleasedLinks() {
        return releasedCount < urlTerms.size();
    }

    /** Passes the remaining links to {@code release} and returns their number. */
    int releaseLinks(IntConsumer release) {
        int count = urlTerms.size() - releasedCount;
        while (hasUnreleasedLinks()) {
            release.accept(urlTerms.getInt(releasedCount++));
        }
        return count;
    }

    int countOpenLinks(LinkGate gate) {
        return (int) urlTerms.intStream().filter(gate::isOpen).count();
    }

    void collectUrlTerms(BitSet target) {
        urlTerms.forEach((int urlTerm) -> target.set(urlTerm));
    }

    boolean isAfterThreshold(Leaders leaders) {
        if (comparedThreshold != leaders.getThreshold()) {
            comparedThreshold = leaders.getThreshold();
            isAfterThreshold = leaders.isAfterThreshold(key);
        }
        return isAfterThreshold;
    }
}
