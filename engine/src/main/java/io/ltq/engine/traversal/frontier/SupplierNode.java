package io.ltq.engine.traversal.frontier;

import org.jspecify.annotations.Nullable;

/** A document that supplied links, as a node in the tree of suppliers. Its counts cover its whole subtree. */
final class SupplierNode {
    final @Nullable SupplierNode parent;
    final int depth;

    int linkCount;
    int openCount;
    /** How often a document of the subtree has supported a row. */
    int yieldCount;

    /** Positive exactly while the node is in a tier's queue, where {@code priority} and {@code turn} order it. */
    int queuedCount;

    // The entries at the ends of the linked list of queued links.
    int firstEntry;
    int lastEntry;

    float priority;
    int turn;

    SupplierNode(@Nullable SupplierNode parent) {
        this.parent = parent;
        depth = parent == null ? 0 : parent.depth + 1;
    }

    /** Orders the highest priority first, and equal priorities by turn. */
    int comparePriority(SupplierNode other) {
        int order = Float.compare(other.priority, priority);
        return order != 0 ? order : Integer.compare(turn, other.turn);
    }

    /** Returns a value in [0, 1) that grows with the yield per link of the smallest enclosing subtree that has any. */
    float estimateYield() {
        SupplierNode node = this;
        while (node.yieldCount == 0 && node.parent != null) {
            node = node.parent;
        }
        return node.yieldCount / (node.yieldCount + node.linkCount + 1f);
    }
}
