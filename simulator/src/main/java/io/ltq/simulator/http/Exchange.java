package io.ltq.simulator.http;

import io.ltq.simulator.content.PodHealth;
import org.jspecify.annotations.Nullable;

/**
 * A request that waits for its delay to pass. Instances are pooled, because they live long enough that every young
 * collection would otherwise copy tens of thousands of them.
 */
final class Exchange {
    PodConnection connection;
    int streamId;
    long document;
    int viewer;
    boolean isGet;
    boolean requiresNonce;
    PodHealth health = PodHealth.WORKING;

    /** The arrival on the {@link MonotonicClock}. */
    long arrivalMicros;

    /** The arrival on the wall clock, which selects the revision of the document. */
    long arrivalEpochMillis;

    @Nullable
    CharSequence ifNoneMatch;

    /** The next exchange in the same slot of the {@link TimingWheel}. */
    @Nullable
    Exchange next;

    long dueTick;

    Exchange(PodConnection connection) {
        this.connection = connection;
    }
}
