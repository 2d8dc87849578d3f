package io.ltq.api;

/** Whether somebody waits for a query's answer. */
public enum QueryPriority implements WireNamed {
    INTERACTIVE,

    /** Is admitted only into the capacity that interactive queries leave, and yields to them. */
    BATCH
}
