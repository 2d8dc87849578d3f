package io.ltq.engine.traversal.frontier;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Outcome;
import io.ltq.engine.storage.IntRecords;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Shares the budget between the documents that supplied links.
 *
 * <p>Suppliers form a tree under the seeds. One whose subtree has more links than half the budget is a hub, so a hub's
 * ancestors are hubs too, and so is a list that is split into pages. The tier of a link is the number of hubs above it.
 * While there is no hub, all links are requested at once, in discovery order. Most queries never have one, so the tree
 * is built only for the link that makes the root a hub. From then on:
 *
 * <ul>
 *   <li>lower tiers go first, and half the budget is reserved for them while they have open requests;
 *   <li>a tier has a limited number of open requests, so that budget remains for the links that those will bring;
 *   <li>within a tier the deepest suppliers go first, which finishes begun chains, and equals take turns.
 * </ul>
 *
 * <p>A queued link moves, with all that will be found below it, to a further supplier in a lower tier. Its earlier entry
 * stays in its list, and is skipped.
 */
public final class FairShareFrontier extends Frontier {
    /** Deeper suppliers become siblings at this depth, which bounds the cost of updating ancestors. */
    private static final int MAX_DEPTH = 15;

    private static final int MAX_HUB_THRESHOLD = 25_000;
    private static final int WINDOWS_PER_BUDGET = 6;
    private static final int MIN_WINDOW = 16;
    private static final int MAX_WINDOW = 10_000;

    // The fields of an entry.
    private static final int DOCUMENT_INDEX = 0;
    private static final int NEXT_ENTRY = 1;

    private final DocumentTable documents;
    private final int hubThreshold;
    private final int reservedBudget;
    private final int window;
    private final boolean prefersYield;
    private final SupplierNode root = new SupplierNode(null);
    private final List<Tier> tiers = new ArrayList<>(List.of(new Tier()));

    /** The entries of the suppliers' lists of links. */
    private final IntRecords entries = new IntRecords(2);

    private final BitSet queuedIndexes = new BitSet();
    private final Int2ObjectMap<Document> suppliersByMovedIndex = new Int2ObjectOpenHashMap<>(0);

    private SupplierNode[] nodesByDocumentIndex = new SupplierNode[0];
    private int nextTurn;
    /** Null once the tree is built. */
    private @Nullable FrontierHistory history;

    /** Creates a frontier; with {@code prefersYield}, suppliers next to documents that supported rows go first. */
    public FairShareFrontier(DocumentTable documents, int maxDocuments, boolean prefersYield) {
        super(maxDocuments);
        this.documents = documents;
        history = new FrontierHistory(documents);
        this.prefersYield = prefersYield;
        reservedBudget = maxDocuments / 2;
        hubThreshold = Math.min(maxDocuments / 2, MAX_HUB_THRESHOLD);
        window = Math.max(MIN_WINDOW, Math.min(maxDocuments / WINDOWS_PER_BUDGET, MAX_WINDOW));
    }

    @Override
    public void addDocument(Document document) {
        if (history != null && history.getDocumentCount() == hubThreshold) {
            buildTree(history);
            history = null;
        }
        if (history != null) {
            history.addDocument(document);
        } else {
            enqueueLink(countLink(document), document);
        }
    }

    @Override
    public void addFurtherLink(Document document, Document supplier) {
        if (queuedIndexes.get(document.getIndex())
                && findTierIndex(getNode(supplier)) < findTierIndex(getNode(getSupplier(document)))) {
            suppliersByMovedIndex.put(document.getIndex(), supplier);
            enqueueLink(countLink(document), document);
        }
    }

    @Override
    public void closeRequest(Document document, Outcome outcome) {
        super.closeRequest(document, outcome);
        if (history != null) {
            history.closeRequest(document);
        } else {
            addOpenCount(getNode(getSupplier(document)), -1);
        }
    }

    @Override
    public void recordYield(Document document) {
        if (prefersYield) {
            for (SupplierNode node = getNode(getSupplier(document)); node != null; node = node.parent) {
                node.yieldCount++;
            }
        }
    }

    @Override
    @Nullable
    Document pollDocument() {
        if (history != null) {
            return history.pollDocument();
        }
        for (int index = 0; index < tiers.size(); index++) {
            Tier tier = tiers.get(index);
            Document document = index == 0 || tier.openCount < window ? pollTier(tier) : null;
            if (document != null || (tier.openCount > 0 && getRemainingBudget() <= reservedBudget)) {
                return document;
            }
        }
        return null;
    }

    private void buildTree(FrontierHistory replayed) {
        for (int position = 0; position < replayed.getDocumentCount(); position++) {
            Document document = replayed.getDocument(position);
            SupplierNode supplier = countLink(document);
            if (replayed.isQueued(position)) {
                enqueueLink(supplier, document);
            } else if (!replayed.isClosed(document)) {
                addOpenCount(supplier, 1);
            }
        }
    }

    /** Counts {@code document} in the subtrees that contain its supplier, and returns the supplier's node. */
    private SupplierNode countLink(Document document) {
        SupplierNode supplier = getNode(getSupplier(document));
        for (SupplierNode node = supplier; node != null; node = node.parent) {
            if (node.linkCount++ == hubThreshold) {
                moveOpenRequestsToHubTier(node);
            }
        }
        return supplier;
    }

    private void enqueueLink(SupplierNode supplier, Document document) {
        int entry = entries.addRecord();
        entries.setField(entry, DOCUMENT_INDEX, document.getIndex());
        queuedIndexes.set(document.getIndex());
        if (supplier.queuedCount++ == 0) {
            supplier.firstEntry = entry;
            enqueueSupplier(supplier);
        } else {
            entries.setField(supplier.lastEntry, NEXT_ENTRY, entry);
        }
        supplier.lastEntry = entry;
    }

    private @Nullable Document pollTier(Tier tier) {
        for (SupplierNode supplier = tier.suppliers.poll(); supplier != null; supplier = tier.suppliers.poll()) {
            if (findTier(supplier) != tier) {
                // The supplier or an ancestor became a hub after the supplier was queued.
                enqueueSupplier(supplier);
                continue;
            }
            Document document = removeEntry(supplier);
            if (queuedIndexes.get(document.getIndex()) && getNode(getSupplier(document)) == supplier) {
                queuedIndexes.clear(document.getIndex());
                addOpenCount(supplier, 1);
                return document;
            }
        }
        return null;
    }

    private Document removeEntry(SupplierNode supplier) {
        Document document = documents.getDocument(entries.getField(supplier.firstEntry, DOCUMENT_INDEX));
        if (--supplier.queuedCount > 0) {
            supplier.firstEntry = entries.getField(supplier.firstEntry, NEXT_ENTRY);
            enqueueSupplier(supplier);
        }
        return document;
    }

    private @Nullable Document getSupplier(Document document) {
        Document supplier = suppliersByMovedIndex.get(document.getIndex());
        return supplier != null ? supplier : document.getSupplier();
    }

    private void enqueueSupplier(SupplierNode supplier) {
        supplier.turn = nextTurn++;
        supplier.priority = supplier.depth + (prefersYield ? supplier.estimateYield() : 0);
        findTier(supplier).suppliers.add(supplier);
    }

    private void addOpenCount(SupplierNode supplier, int delta) {
        findTier(supplier).openCount += delta;
        for (SupplierNode node = supplier; node != null; node = node.parent) {
            node.openCount += delta;
        }
    }

    private void moveOpenRequestsToHubTier(SupplierNode hub) {
        while (tiers.size() <= hub.depth + 1) {
            tiers.add(new Tier());
        }
        tiers.get(hub.depth).openCount -= hub.openCount;
        tiers.get(hub.depth + 1).openCount += hub.openCount;
    }

    private Tier findTier(SupplierNode supplier) {
        return tiers.get(findTierIndex(supplier));
    }

    private int findTierIndex(SupplierNode supplier) {
        for (SupplierNode node = supplier; node != null; node = node.parent) {
            if (node.linkCount > hubThreshold) {
                return node.depth + 1;
            }
        }
        return 0;
    }

    /** Returns the node of {@code supplier}, creating the missing nodes of restored ancestors from the top down. */
    private SupplierNode getNode(@Nullable Document supplier) {
        SupplierNode node = findNode(supplier);
        if (node != null) {
            return node;
        }
        Deque<Document> missing = new ArrayDeque<>(1);
        for (Document ancestor = supplier; node == null; node = findNode(ancestor)) {
            missing.push(requireNonNull(ancestor));
            ancestor = getSupplier(ancestor);
        }
        for (Document document : missing) {
            node = new SupplierNode(node.depth < MAX_DEPTH ? node : node.parent);
            nodesByDocumentIndex = ObjectArrays.grow(nodesByDocumentIndex, document.getIndex() + 1);
            nodesByDocumentIndex[document.getIndex()] = node;
        }
        return node;
    }

    private @Nullable SupplierNode findNode(@Nullable Document supplier) {
        if (supplier == null) {
            return root;
        }
        return supplier.getIndex() < nodesByDocumentIndex.length ? nodesByDocumentIndex[supplier.getIndex()] : null;
    }

    /** The suppliers with queued links, and the number of open requests, below a given number of hubs. */
    private static final class Tier {
        final Queue<SupplierNode> suppliers = new PriorityQueue<>(SupplierNode::comparePriority);
        int openCount;
    }
}
