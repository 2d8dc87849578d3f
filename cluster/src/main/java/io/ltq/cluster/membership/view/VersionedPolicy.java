package io.ltq.cluster.membership.view;

import io.ltq.fetch.FetchPolicy;

/** The cluster-wide fetch policy; {@code version} grows by one with every change. */
public record VersionedPolicy(int version, FetchPolicy policy) {}
