package io.ltq.system.simulation;

import org.jspecify.annotations.Nullable;

/** The record of a query whose answer can be recomputed. */
final class FeedRecord extends QueryRecord {
    final FeedQuery query;
    final String seedUrl;

    FeedRecord(FeedQuery query, String seedUrl, @Nullable String user, long submittedNanos) {
        super(query.createRequest(seedUrl), user, submittedNanos);
        this.query = query;
        this.seedUrl = seedUrl;
    }
}
