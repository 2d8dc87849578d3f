package io.ltq.engine.traversal.refresh;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.TripleBlock;
import io.ltq.engine.spi.FetchResult;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a query may take from its {@code previous} one, which the caller has found to have the same user and credential.
 * This is the only place that reads another query's documents. Confined to the new query's thread.
 */
public final class PreviousQuery {
    private static final FetchResult POD_UNAVAILABLE = new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0);

    private final @Nullable RetainedDocuments documents;
    private final Stream<String> readUrls;
    private final boolean allowsReuse;
    private final long oldestFetchNanos;

    /**
     * @param documents null if the query retained none
     * @param readUrls those of the documents that it has read
     * @param acceptedAtNanos when the new query was accepted
     */
    public PreviousQuery(
            @Nullable RetainedDocuments documents, Stream<String> readUrls, long acceptedAtNanos, int reuseSeconds) {
        this.documents = documents;
        this.readUrls = readUrls;
        allowsReuse = documents != null && reuseSeconds > 0;
        oldestFetchNanos = acceptedAtNanos - TimeUnit.SECONDS.toNanos(reuseSeconds);
    }

    boolean allowsReuse() {
        return allowsReuse;
    }

    boolean hasRetained(String url) {
        return documents != null && documents.findDocument(url) != null;
    }

    /** May be called once. */
    Stream<String> streamReadUrls() {
        return readUrls;
    }

    /**
     * Returns the result that replaces a request for {@code url}, or null. A recent failure becomes a skip.
     *
     * @param predicates those that the new query needs; null for all
     */
    @Nullable
    RetainedDocument findReusable(String url, @Nullable PredicateSet predicates) {
        RetainedDocument document = allowsReuse && documents != null ? documents.findDocument(url) : null;
        if (document == null || document.fetchedAtNanos() - oldestFetchNanos < 0) {
            return null;
        }
        FetchResult result = document.result();
        if (result instanceof FetchResult.Missed) {
            result = POD_UNAVAILABLE;
        } else if (result instanceof FetchResult.Fetched fetched
                && fetched.projection() != null
                && !fetched.projection().equals(predicates)) {
            byte[] block = predicates == null
                    ? null
                    : TripleBlock.narrowBlock(fetched.body(), fetched.projection(), predicates);
            if (block == null) {
                return null;
            }
            result = fetched.withBody(block, predicates);
        }
        return new RetainedDocument(result, document.fetchedAtMillis(), document.fetchedAtNanos());
    }
}
