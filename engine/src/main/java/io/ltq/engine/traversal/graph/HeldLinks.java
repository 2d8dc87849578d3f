package io.ltq.engine.traversal.graph;

import io.ltq.engine.storage.IntRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;

/**
 * The links that a walk has found to URLs that may not be fetched yet. Most never will be, so their URLs get no document.
 * A fixed number of consecutive URL terms share a list. New URLs have ascending terms, so adding a link seldom misses the
 * processor's cache. Confined to the query's thread.
 */
final class HeldLinks {
    private static final int TERMS_PER_LIST = 8;

    // The fields of a link.
    private static final int NEXT_LINK = 0;
    private static final int TARGET = 1;
    private static final int ORIGIN = 2;
    private static final int LINK_FIELD_COUNT = 3;

    // The fields of an origin, which consecutive links that differ only in their target share.
    private static final int SOURCE = 0;
    private static final int SYMBOL = 1;
    private static final int STATE = 2;
    private static final int VISIT = 3;
    private static final int SUPPLIER_INDEX = 4;
    private static final int ORIGIN_FIELD_COUNT = 5;

    private static final int NO_LINK = 0;

    /** Receives the step along {@code edge} into {@code state}, which the walk of {@code visit} found in a supplier. */
    @FunctionalInterface
    interface LinkConsumer {
        void acceptLink(long edge, int state, int visit, int supplierIndex);
    }

    private final IntRecords links = new IntRecords(LINK_FIELD_COUNT);
    private final IntRecords origins = new IntRecords(ORIGIN_FIELD_COUNT);
    private final IntArrayList removedLinks = new IntArrayList();
    private final IntRecords firstLinks = new IntRecords(1);
    private final IntUnaryOperator urlTermsByTarget;

    HeldLinks(IntUnaryOperator urlTermsByTarget) {
        this.urlTermsByTarget = urlTermsByTarget;
        // Reserves the index NO_LINK.
        links.addRecord();
    }

    void addLink(long edge, int state, int visit, int supplierIndex) {
        int list = urlTermsByTarget.applyAsInt(EdgeIndex.getTarget(edge)) / TERMS_PER_LIST;
        firstLinks.extendTo(list + 1);
        int link = links.addRecord();
        links.setField(link, NEXT_LINK, firstLinks.getField(list, 0));
        links.setField(link, TARGET, EdgeIndex.getTarget(edge));
        links.setField(link, ORIGIN, internOrigin(edge, state, visit, supplierIndex));
        firstLinks.setField(list, 0, link);
    }

    /** Removes the links to {@code urlTerm} and passes them, newest first, to {@code consumer}, which may add links. */
    void removeLinks(int urlTerm, LinkConsumer consumer) {
        int list = urlTerm / TERMS_PER_LIST;
        int previous = NO_LINK;
        removedLinks.clear();
        for (int link = list < firstLinks.getSize() ? firstLinks.getField(list, 0) : NO_LINK; link != NO_LINK; ) {
            int next = links.getField(link, NEXT_LINK);
            if (urlTermsByTarget.applyAsInt(links.getField(link, TARGET)) == urlTerm) {
                removedLinks.add(link);
                if (previous == NO_LINK) {
                    firstLinks.setField(list, 0, next);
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
        return links.getRetainedBytes() + origins.getRetainedBytes() + firstLinks.getRetainedBytes();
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
}
