package io.ltq.simulator.http;

import org.jspecify.annotations.Nullable;

/** The parts of a request that a pod uses. Mutable, so that a connection needs only one instance. */
final class PodRequest {
    boolean isGet;
    CharSequence path = "";

    @Nullable
    CharSequence authority;

    @Nullable
    CharSequence authorization;

    @Nullable
    CharSequence dpopProof;

    @Nullable
    CharSequence ifNoneMatch;
}
