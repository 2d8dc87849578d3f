package io.ltq.engine.traversal.demand;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.graph.LinkGate;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Releases the links that have a sort key, best first, until the threshold excludes the rest. Confined to the query's
 * thread.
 *
 * <p>The <em>window</em> is the best keys from which the target number of rows is expected; its links are released at
 * once. While listings are still arriving, the target is the share of OFFSET + LIMIT that the listings read so far are
 * likely to keep. A <em>review</em> updates the leaders and compares the keys with the threshold. If the window's rows
 * and open requests fall short of the target, the window grows, by twice as much each time. A review is due when half of
 * the provisional requests are answered, and after every response once only those are open. So neither growth nor the
 * end waits for a stalled pod. See journal/demand-top-k.md.
 */
final class TopKScheduler {
    private static final int BYTES_PER_GROUP = 120;
    private static final int BYTES_PER_CANDIDATE = 16;
    /** The first use of a key decodes its value. */
    private static final int STEPS_PER_KEY = 16;

    /** The first preview waits for the fastest of these requests. A profile and a listing leave a pod this many permits. */
    private static final int FIRST_TARGET_ROW_COUNT = 8;

    private final Leaders leaders;
    private final LinkGate gate;
    private final OpenDocuments openDocuments;
    private final NavigableMap<Integer, KeyGroup> groups;
    /** The URL term, key and listing of each link that is in no group yet. */
    private final IntArrayList newCandidates = new IntArrayList();

    private final IntSet listings = new IntOpenHashSet();
    private final BitSet leadingUrlTerms = new BitSet();
    private final Int2IntMap bestKeysByReleasedUrl = new Int2IntOpenHashMap();

    /** The last key of the window in which links were last released. */
    private int lastWindowKey = NONE;

    private int candidateCount;
    private int releasedCount;
    private long extraRowCount;
    private long lastGrowth;
    /** The most provisional requests that have been open since the last review. */
    private int peakProvisionalCount;

    /** The groups that the current review has yet to compare, or null outside a review. */
    private @Nullable Iterator<KeyGroup> unreviewedGroups;

    private boolean hasUnreleasedLeaders;
    private boolean hasChanges;
    private boolean isExhausted;
    private boolean isClosed;

    TopKScheduler(Leaders leaders, DocumentTable documents, LinkGate gate) {
        this.leaders = leaders;
        this.gate = gate;
        openDocuments = new OpenDocuments(documents, gate);
        groups = new TreeMap<>(leaders::compareKeys);
    }

    /** Adds a link whose key the document {@code listing} lists, or which is known from a solution if that is NONE. */
    void addCandidate(int urlTerm, int key, int listing) {
        newCandidates.addElements(newCandidates.size(), new int[] {urlTerm, key, listing});
        hasChanges = true;
    }

    void onDocumentSettled(Document document) {
        openDocuments.onDocumentSettled(document);
        if (document.isRead()) {
            leaders.addDocument(document);
        }
        hasChanges = true;
    }

    /** Makes a last review release every link that the threshold does not exclude. */
    void closeInput() {
        isClosed = true;
        hasChanges = true;
    }

    boolean hasWork() {
        return hasChanges || unreviewedGroups != null;
    }

    boolean isExhausted() {
        return isExhausted && !hasWork();
    }

    /** Returns the URLs that had a key not after the threshold at the last review. */
    BitSet getLeadingUrlTerms() {
        return leadingUrlTerms;
    }

    /** Returns whether {@code urlTerm} was released provisionally, and better keys have displaced it from the window since. */
    boolean isDisplaced(int urlTerm) {
        int key = bestKeysByReleasedUrl.getOrDefault(urlTerm, NONE);
        return key != NONE && leaders.compareKeys(key, lastWindowKey) > 0 && !gate.isDemanded(urlTerm);
    }

    /** Does about {@code stepBudget} steps, and returns at least 1. Requires {@link #hasWork}. */
    int runSteps(int stepBudget) {
        if (leaders.isUpdating()) {
            return leaders.continueUpdate(stepBudget);
        }
        if (unreviewedGroups != null) {
            return continueReview(unreviewedGroups, stepBudget);
        }
        if (!newCandidates.isEmpty()) {
            return groupCandidates(stepBudget);
        }
        hasChanges = false;
        isExhausted = false;
        int groupCount = isClosed ? 0 : releaseWindow();
        if (isReviewDue()) {
            leaders.startUpdate();
            leadingUrlTerms.clear();
            hasUnreleasedLeaders = false;
            unreviewedGroups = groups.values().iterator();
        }
        return 1 + groupCount;
    }

    long getRetainedBytes() {
        return leaders.getRetainedBytes()
                + (long) BYTES_PER_GROUP * groups.size()
                + (long) BYTES_PER_CANDIDATE * (candidateCount + releasedCount + newCandidates.size());
    }

    private int groupCandidates(int stepBudget) {
        int stepCount = 0;
        for (; stepCount < stepBudget && !newCandidates.isEmpty(); stepCount += STEPS_PER_KEY) {
            int listing = newCandidates.popInt();
            int key = newCandidates.popInt();
            int urlTerm = newCandidates.popInt();
            if (!gate.isDemanded(urlTerm)) {
                groups.computeIfAbsent(key, KeyGroup::new).addLink(urlTerm, listing != NONE);
                candidateCount++;
                if (listing != NONE) {
                    listings.add(listing);
                }
            }
        }
        return stepCount;
    }

    /** Any certain request may bring another listing, with as many leaders as one that has been read. */
    private long computeTargetRowCount() {
        long listingCount = listings.size();
        long expectedCount = listingCount + openDocuments.getCertainCount();
        if (listingCount == 0) {
            return leaders.getMaxCount();
        }
        long share = (leaders.getMaxCount() * listingCount + expectedCount - 1) / expectedCount;
        return openDocuments.hasReadProvisional()
                ? share
                : Math.max(share, Math.min(leaders.getMaxCount(), FIRST_TARGET_ROW_COUNT));
    }

    private List<KeyGroup> listWindow() {
        List<KeyGroup> window = new ArrayList<>();
        long remainingRowCount = computeTargetRowCount() + extraRowCount;
        for (Iterator<KeyGroup> iterator = groups.values().iterator(); remainingRowCount > 0 && iterator.hasNext(); ) {
            KeyGroup group = iterator.next();
            window.add(group);
            remainingRowCount -= group.getExpectedRowCount();
        }
        return window;
    }

    /** Returns the number of groups in the window. */
    private int releaseWindow() {
        openDocuments.addNewDocuments();
        if (releasedCount == candidateCount) {
            return 0;
        }
        List<KeyGroup> window = listWindow();
        for (KeyGroup group : window) {
            if (group.hasUnreleasedLinks() && !group.isAfterThreshold(leaders)) {
                releaseGroup(group);
            }
            lastWindowKey = group.key;
        }
        openDocuments.addNewDocuments();
        peakProvisionalCount = Math.max(peakProvisionalCount, openDocuments.getProvisionalCount());
        return window.size();
    }

    private void releaseGroup(KeyGroup group) {
        releasedCount += group.releaseLinks(urlTerm -> {
            bestKeysByReleasedUrl.mergeInt(
                    urlTerm, group.key, (first, second) -> leaders.compareKeys(first, second) <= 0 ? first : second);
            gate.releaseUrl(urlTerm);
        });
    }

    private boolean isReviewDue() {
        if (groups.isEmpty()) {
            return false;
        }
        return isClosed
                || openDocuments.getCertainCount() == 0
                || (releasedCount < candidateCount && 2 * openDocuments.getProvisionalCount() <= peakProvisionalCount);
    }

    private int continueReview(Iterator<KeyGroup> remainingGroups, int stepBudget) {
        int stepCount = 1;
        boolean isRestExcluded = false;
        for (; stepCount < stepBudget && !isRestExcluded && remainingGroups.hasNext(); stepCount += STEPS_PER_KEY) {
            KeyGroup group = remainingGroups.next();
            if (!group.isAfterThreshold(leaders)) {
                group.collectUrlTerms(leadingUrlTerms);
                releasedCount += isClosed && !hasChanges ? group.releaseLinks(gate::releaseUrl) : 0;
                hasUnreleasedLeaders |= group.hasUnreleasedLinks();
            } else {
                isRestExcluded = leaders.areDateTimes(group.key, groups.lastKey());
            }
        }
        if (isRestExcluded || !remainingGroups.hasNext()) {
            unreviewedGroups = null;
            if (!isClosed) {
                concludeReview();
            }
        }
        return stepCount;
    }

    private void concludeReview() {
        openDocuments.addNewDocuments();
        peakProvisionalCount = openDocuments.getProvisionalCount();
        boolean isWaiting = openDocuments.getCertainCount() > 0
                || openDocuments.containsAny(gate.findDemandedDocuments(leadingUrlTerms));
        isExhausted = !isWaiting && !hasUnreleasedLeaders;
        if (!hasUnreleasedLeaders) {
            return;
        }
        // A review that later responses have overtaken would count their rows as missing.
        long missingRowCount = hasChanges ? 0 : computeTargetRowCount() - estimateWindowRowCount();
        if (missingRowCount > 0 || (!isWaiting && !hasChanges)) {
            lastGrowth = Math.min(candidateCount, Math.max(Math.max(1, missingRowCount), 2 * lastGrowth));
            extraRowCount += lastGrowth;
            hasChanges = true;
        }
    }

    /** Returns the number of leaders up to the end of the window, and of the rows that its open requests may add. */
    private long estimateWindowRowCount() {
        List<KeyGroup> window = listWindow();
        int lastKey = window.get(window.size() - 1).key;
        Int2IntOpenHashMap leaderCountsByKey = new Int2IntOpenHashMap();
        long rowCount = 0;
        for (int key : leaders.getKeys()) {
            leaderCountsByKey.addTo(key, 1);
            rowCount += leaders.compareKeys(key, lastKey) <= 0 ? 1 : 0;
        }
        for (KeyGroup group : window) {
            int missingRowCount = group.getExpectedRowCount() - leaderCountsByKey.get(group.key);
            rowCount += missingRowCount > 0 ? Math.min(missingRowCount, group.countOpenLinks(gate)) : 0;
        }
        return rowCount;
    }
}
