package io.ltq.engine.traversal;

/** The order in which links are fetched. It decides what a query reads when its budget or deadline is reached. */
public enum LinkPriority {
    /**
     * Discovery order, without a limit on open requests. It uses up a small budget in the fewest round trips. Off,
     * because a hub then takes the whole budget; turn it on only to compare. See journal/link-priority.md.
     */
    FIFO,
    /** Deepest link first, round-robin between the documents that supplied links, with a reserve against hubs. */
    FAIR_SHARE,
    /**
     * As {@link #FAIR_SHARE}, but links next to documents that supported rows go first. Off, because it gained no
     * rows: a pod's links are mostly requested before its first row exists. Turn it on only to measure a workload with
     * long chains inside a pod. See journal/link-priority.md.
     */
    RESULT_YIELD
}
