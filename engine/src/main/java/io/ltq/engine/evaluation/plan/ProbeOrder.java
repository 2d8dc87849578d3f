package io.ltq.engine.evaluation.plan;

/** How an n-way join chooses the input to probe next. */
public enum ProbeOrder {
    /** Per row, by the number of matches. */
    ADAPTIVE,
    /**
     * From the query text alone. It saves the extra index lookups, but one skewed key can multiply its work, so it is
     * off. Use it only as the baseline of a benchmark; see journal/probe-order.md.
     */
    FIXED
}
