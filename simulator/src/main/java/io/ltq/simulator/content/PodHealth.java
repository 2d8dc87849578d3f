package io.ltq.simulator.content;

import io.ltq.api.WireNamed;

/** How a pod treats a request that arrives now. */
public enum PodHealth implements WireNamed {
    /** Responds after the document's delay. */
    WORKING,
    /** Never responds. */
    STALLED,
    /** Resets the HTTP/2 stream or the HTTP/1.1 connection immediately. */
    UNREACHABLE,
    /** Sends the headers after the document's delay, then the body at ten bytes per second. */
    TRICKLING,
    /** Sends the headers and half the body after the document's delay, then resets. */
    TRUNCATING
}
