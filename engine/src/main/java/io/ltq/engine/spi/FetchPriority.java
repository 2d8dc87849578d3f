package io.ltq.engine.spi;

/** How much a query's rows depend on a request. It may change when the request is served, never its result. */
public enum FetchPriority {
    /** One of a query's first few requests, on which its first row depends. It does not wait for a batch. */
    URGENT,
    /** A document within a few links of a seed, behind which many others wait. */
    NEAR_SEED,
    NORMAL,
    /** A document that the rule reaches, but that is not expected to add a row. Only the end waits for it. */
    BACKGROUND,

    /** A background request of a very large query, which is too old to yield to others by its age alone. */
    BULK,

    /** A request of a batch query. At a pod it yields to the requests of interactive queries. */
    BATCH,

    /** A document that the rule has not reached yet. Nothing waits for it. */
    PREFETCH;

    public boolean isBackground() {
        return compareTo(BACKGROUND) >= 0;
    }

    public boolean isNearSeed() {
        return this == URGENT || this == NEAR_SEED;
    }
}
