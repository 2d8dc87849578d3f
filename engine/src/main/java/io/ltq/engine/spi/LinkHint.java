package io.ltq.engine.spi;

/**
 * The links of a requested document that its query will follow whatever else it reads.
 *
 * @param fragment follows the document's URL in the links' subject; empty, or starting with {@code #}
 * @param predicateMask has the bit of each link predicate's number in {@link FetchContext#predicates}
 * @param priority that of the linked documents
 */
public record LinkHint(String fragment, long predicateMask, FetchPriority priority) {
    /** The most links of one document that a fetcher requests early. More would only queue at their pod. */
    public static final int MAX_LINK_COUNT = 10;
}
