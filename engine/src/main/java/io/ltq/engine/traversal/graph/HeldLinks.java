package io.ltq.engine.traversal.graph;

import io.ltq.engine.storage.IntRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The links that a walk has found to URLs that may not be fetched yet. Most never will be, so they are indexed by the
 * hash of their URL, which gets neither a term nor a document. Buckets are chained and few, so that adding a link
 * seldom misses the processor's cache. Confined to the query's thread.
 */
final class HeldLinks {
    private static final int MAX_LINKS_PER_BUCKET = 4;

    private static final int URL_HASH = 0;
    private static final int NEXT_LINK = 1;
    private static final int EDGE_HIGH = 2;
    private static final int EDGE_LOW = 3;
    private static final int STATE = 4;
    private static final int VISIT = 5;
    private static final int SUPPLIER_INDEX = 6;
    private static final int FIELD_COUNT = 7;

    // The values of NEXT_LINK at the end of a chain, and in a link that is in none.
    private static final int NO_LINK = -1;
    private static final int REMOVED = -2;

    /** Receives the step along {@code edge} into {@code state}, which the walk of {@code visit} found in a supplier. */
    @FunctionalInterface
    interface LinkConsumer {
        void acceptLink(long edge, int state, int visit, int supplierIndex);
    }

    private final IntRecords links = new IntRecords(FIELD_COUNT);
    private final IntArrayList removedLinks = new IntArrayList();
    private int[] buckets = {NO_LINK};

    void addLink(int urlHash, long edge, int state, int visit, int supplierIndex) {
        int link = links.addRecord();
        links.setField(link, URL_HASH, urlHash);
        links.setField(link, EDGE_HIGH, (int) (edge >>> Integer.SIZE));
        links.setField(link, EDGE_LOW, (int) edge);
        links.setField(link, STATE, state);
        links.setField(link, VISIT, visit);
        links.setField(link, SUPPLIER_INDEX, supplierIndex);
        insertLink(link);
        if (links.getSize() > MAX_LINKS_PER_BUCKET * buckets.length) {
            growBuckets();
        }
    }

    /** Removes the links with {@code urlHash} and passes them, newest first, to {@code consumer}, which may add links. */
    void removeLinks(int urlHash, LinkConsumer consumer) {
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
        return links.getRetainedBytes() + (long) Integer.BYTES * buckets.length;
    }

    private void consumeLink(int link, LinkConsumer consumer) {
        long edge = ((long) links.getField(link, EDGE_HIGH) << Integer.SIZE)
                | Integer.toUnsignedLong(links.getField(link, EDGE_LOW));
        int visit = links.getField(link, VISIT);
        consumer.acceptLink(edge, links.getField(link, STATE), visit, links.getField(link, SUPPLIER_INDEX));
    }

    private void insertLink(int link) {
        int bucket = links.getField(link, URL_HASH) & (buckets.length - 1);
        links.setField(link, NEXT_LINK, buckets[bucket]);
        buckets[bucket] = link;
    }

    private void growBuckets() {
        buckets = new int[MAX_LINKS_PER_BUCKET * buckets.length];
        Arrays.fill(buckets, NO_LINK);
        for (int link = 0; link < links.getSize(); link++) {
            if (links.getField(link, NEXT_LINK) != REMOVED) {
                insertLink(link);
            }
        }
    }
}
