package io.ltq.simulator.world;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A deviation from the default world. Variants can be combined. The first six belong to the reference workload. */
public enum Variant {
    /** No pod fails. */
    HEALTHY,
    /** A tenth of the queries continue through the hub's links. */
    HUB,
    /** Only followers may read the celebrity's posts. */
    PRIVATE_CELEBRITY,
    /** Documents and permissions change every second. */
    LIVE_EDITS,
    /** Every pod has its own host, so no two pods share a connection. */
    ORIGIN_PER_POD,
    /** Every document needs a credential and has no cache headers; popularity is uniform. */
    ALL_PRIVATE,
    /** The celebrity's pod sends no Cache-Control header. */
    UNCACHED_CELEBRITY,
    /** Half of the stalled pods trickle their bodies instead, and half of the unreachable pods truncate them. */
    BROKEN_BODIES,
    /** Every pod of the last origin is stalled. */
    HANGING_PROVIDER,
    /** Every pod also has a container of dated posts, and the queries read the newest of those. */
    DATED_CONTAINERS,
    /** Five posts have about one reaction in all, so that following fewer links saves little. */
    FEW_REACTIONS;

    /** Returns the name on the command line and in JSON, such as {@code live-edits}. */
    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
