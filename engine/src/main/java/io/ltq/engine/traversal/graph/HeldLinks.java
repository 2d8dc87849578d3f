package io.ltq.engine.traversal.graph;

import io.ltq.engine.storage.IntRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The links that a walk has found to URLs that may not be fetched yet. Most never will be, so they are indexed by the
 * hash of their URL, which gets no document. Buckets are chained and few, so that adding a link
 * seldom misses the processor's cache. Confined to the query's thread.
 */
final class HeldLinks {
    private static final int MAX_LINKS_PER_BUCKET = 4;
    private static final int MAX_UNINSERTED_LINKS = 1024;

    // The fields of a link.
    private static final int URL_HASH = 0;
    private static final int NEXT_LINK = 1;
    private static final int TARGET = 2;
    private static final int ORIGIN = 3;
    private static final int LINK_FIELD_COUNT = 4;

    // The fields of an origin, which consecutive links that differ only in their target share.
    private static final int SOURCE = 0;
    private static final int SYMBOL = 1;
    private static final int STATE = 2;
    private static final int VISIT = 3;
    private static final int SUPPLIER_INDEX = 4;
    private static final int ORIGIN_FIELD_COUNT = 5;

    // The values of NEXT_LINK at the end of a chain, and in a link that is in none.
    private static final int NO_LINK = -1;
    private static final int REMOVED = -2;

    /** Receives the step along {@code edge} into {@code state}, which the walk of {@code visit} found in a supplier. */
    @FunctionalInterface
    interface LinkConsumer {
        void acceptLink(long edge, int state, int visit, int supplierIndex);
    }

    private final IntRecords links = new IntRecords(LINK_FIELD_COUNT);
    private final IntRecords origins = new IntRecords(ORIGIN_FIELD_COUNT);
    private final IntArrayList removedLinks = new IntArrayList();
    private int[] buckets = {NO_LINK};
    private int insertedCount;

    void addLink(int urlHash, long edge, int state, int visit, int supplierIndex) {
        int link = links.addRecord();
        links.setField(link, URL_HASH, urlHash);
        links.setField(link, TARGET, EdgeIndex.getTarget(edge));
        links.setField(link, ORIGIN, internOrigin(edge, state, visit, supplierIndex));
        if (links.getSize() - insertedCount == MAX_UNINSERTED_LINKS) {
            insertNewLinks();
        }
    }

    /** Removes the links with {@code urlHash} and passes them, newest first, to {@code consumer}, which may add links. */
    void removeLinks(int urlHash, LinkConsumer consumer) {
        insertNewLinks();
        int bucket = urlHash & (buckets.length - 1);
        int previous = NO_LINK;
        removedLinks.clear();
        for (int link = buckets[bucket]; link != NO_LINK; ) {
            int next = links.getField(link, NEXT_LINK);
            if (links.getField(link, URL_HASH) == urlHash) {
                removedLinks.add(link);
                links.setField(link, NEXT_LINK, REMOVED);
                if (previous == NO_LINK) {
                    buckets[bucket] = next;
                } else {
                    links.setField(previous, NEXT_LINK, next);
                }
            } else {
                previous = link;
            }
            link = next;
        }
        for (int index = 0; index < removedLinks.size(); index++) {
            consumeLink(removedLinks.getInt(index), consumer);
        }
    }

    long getRetainedBytes() {
        return links.getRetainedBytes() + origins.getRetainedBytes() + (long) Integer.BYTES * buckets.length;
    }

    private int internOrigin(long edge, int state, int visit, int supplierIndex) {
        int origin = origins.getSize() - 1;
        if (origin < 0
                || origins.getField(origin, SOURCE) != EdgeIndex.getSource(edge)
                || origins.getField(origin, SYMBOL) != EdgeIndex.getSymbol(edge)
                || origins.getField(origin, STATE) != state
                || origins.getField(origin, VISIT) != visit
                || origins.getField(origin, SUPPLIER_INDEX) != supplierIndex) {
            origin = origins.addRecord();
            origins.setField(origin, SOURCE, EdgeIndex.getSource(edge));
            origins.setField(origin, SYMBOL, EdgeIndex.getSymbol(edge));
            origins.setField(origin, STATE, state);
            origins.setField(origin, VISIT, visit);
            origins.setField(origin, SUPPLIER_INDEX, supplierIndex);
        }
        return origin;
    }

    private void consumeLink(int link, LinkConsumer consumer) {
        int origin = links.getField(link, ORIGIN);
        consumer.acceptLink(
                EdgeIndex.packEdge(
                        origins.getField(origin, SOURCE),
                        origins.getField(origin, SYMBOL),
                        links.getField(link, TARGET)),
                origins.getField(origin, STATE),
                origins.getField(origin, VISIT),
                origins.getField(origin, SUPPLIER_INDEX));
    }

    /** In one short loop, the cache misses on the buckets overlap. */
    private void insertNewLinks() {
        if (links.getSize() > MAX_LINKS_PER_BUCKET * buckets.length) {
            buckets = new int[Integer.highestOneBit(links.getSize())];
            Arrays.fill(buckets, NO_LINK);
            insertedCount = 0;
        }
        for (; insertedCount < links.getSize(); insertedCount++) {
            if (links.getField(insertedCount, NEXT_LINK) != REMOVED) {
                insertLink(insertedCount);
            }
        }
    }

    private void insertLink(int link) {
        int bucket = links.getField(link, URL_HASH) & (buckets.length - 1);
        links.setField(link, NEXT_LINK, buckets[bucket]);
        buckets[bucket] = link;
    }
}
