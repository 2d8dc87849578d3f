package io.ltq.engine.record;

import io.ltq.api.QueryEvent;

/**
 * How a query ended.
 *
 * @param event the {@code End} or {@code Failure} event
 * @param executionDescription the probe orders and timings, as text
 * @param manifest the output of {@link ManifestWriter}; empty after a failure
 */
public record QueryEnding(QueryEvent event, long endedAtMillis, String executionDescription, byte[] manifest) {}
