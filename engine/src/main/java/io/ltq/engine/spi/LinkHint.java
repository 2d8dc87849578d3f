package io.ltq.engine.spi;

import io.ltq.engine.rdf.TripleBlock;
import java.util.List;

/**
 * The links of a requested document that its query will follow whatever else it reads.
 *
 * @param fragment follows the document's URL in the links' subject; empty, or starting with {@code #}
 * @param predicateMask has the bit of each link predicate's number in {@link FetchContext#predicates}
 * @param requiredPredicateMask likewise; no link is followed unless the document gives the subject each of these
 * @param priority that of the linked documents
 */
public record LinkHint(String fragment, long predicateMask, long requiredPredicateMask, FetchPriority priority) {
    /** The most links of one document that a fetcher requests early. More would only queue at their pod. */
    public static final int MAX_LINK_COUNT = 10;

    /** Returns the targets of these links in {@code block}, the {@link TripleBlock} of the document at {@code url}. */
    public List<String> findTargets(byte[] block, String url) {
        for (long remaining = requiredPredicateMask; remaining != 0; remaining &= remaining - 1) {
            if (TripleBlock.findObjects(block, url, fragment, Long.lowestOneBit(remaining))
                    .isEmpty()) {
                return List.of();
            }
        }
        return TripleBlock.findObjects(block, url, fragment, predicateMask);
    }
}
