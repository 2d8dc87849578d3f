package io.ltq.bench.score;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.world.World;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;

/**
 * How many of the documents that viewers could have read were read, in {@code queryCount} manifests. A document is
 * readable if it and a chain of links to it were available to the viewer throughout the query. Nothing else counts as
 * read, so that a cached document of a failing pod cannot make up for a lost one.
 */
public record Coverage(int queryCount, long readCount, long readableCount) {
    static final Coverage EMPTY = new Coverage(0, 0, 0);

    static Coverage computeCoverage(World world, QueryRecord record) {
        Manifest manifest = record.manifest();
        // A query that reuses documents also skips the pods that failed before it began.
        if (manifest == null || record.submission().request().reuseSeconds() > 0) {
            return EMPTY;
        }
        Long2LongMap fetchedAtByDocument = new Long2LongOpenHashMap();
        for (ManifestEntry entry : manifest.documents()) {
            if (entry.outcome() == Outcome.READ && entry.reason() != Reason.ANONYMOUS_COPY) {
                fetchedAtByDocument.put(
                        world.resolveUrl(entry.url()),
                        Instant.parse(entry.fetchedAt()).toEpochMilli());
            }
        }
        QueryLinks links = new QueryLinks(world, record.submission());
        if (links.hasThreshold()) {
            links = applyThreshold(world, links, record, fetchedAtByDocument);
        }
        LongList readable = listReadableDocuments(world, links, record, fetchedAtByDocument);
        return new Coverage(
                1,
                readable.longStream().filter(fetchedAtByDocument::containsKey).count(),
                readable.size());
    }

    /** Every post that was read or readable counts toward the threshold, so an unread leader stays a loss. */
    private static QueryLinks applyThreshold(
            World world, QueryLinks links, QueryRecord record, Long2LongMap fetchedAtByDocument) {
        long startEpochMillis = record.submission().scheduledEpochMillis();
        LongSet documents = new LongOpenHashSet(listReadableDocuments(world, links, record, fetchedAtByDocument));
        documents.addAll(fetchedAtByDocument.keySet());
        return links.applyThreshold(documents
                .longStream()
                .filter(document ->
                        links.isMatchingPost(document, fetchedAtByDocument.getOrDefault(document, startEpochMillis))));
    }

    private static LongList listReadableDocuments(
            World world, QueryLinks links, QueryRecord record, Long2LongMap fetchedAtByDocument) {
        TimeRange range = record.toTimeRange();
        int viewer = record.submission().viewer();
        LongList readable = new LongArrayList();
        LongSet visited = new LongOpenHashSet();
        LongArrayList pending = LongArrayList.of(links.getSeed());
        while (!pending.isEmpty()) {
            long document = pending.popLong();
            if (visited.add(document)
                    && range.sampleInstants().allMatch(instant -> isAvailable(world, document, viewer, instant))) {
                long sentAt = fetchedAtByDocument.getOrDefault(document, range.startEpochMillis());
                if (world.getStatus(document, viewer, range.startEpochMillis()) == 200) {
                    readable.add(document);
                }
                // Under live edits, the request can have met the next revision.
                LongList targets = links.listLinks(document, sentAt);
                targets.retainAll(links.listLinks(document, sentAt + 1_000));
                pending.addAll(targets);
            }
        }
        return readable;
    }

    private static boolean isAvailable(World world, long document, int viewer, long epochMillis) {
        return world.getHealth(PodContent.getPod(document), epochMillis) == PodHealth.WORKING
                && world.getStatus(document, viewer, epochMillis) < 400;
    }

    /** Returns NaN if no manifest was recorded. */
    public double getShare() {
        return (double) readCount / (double) readableCount;
    }

    Coverage mergeWith(Coverage other) {
        return new Coverage(
                queryCount + other.queryCount, readCount + other.readCount, readableCount + other.readableCount);
    }
}
