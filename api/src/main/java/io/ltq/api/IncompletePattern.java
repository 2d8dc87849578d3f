package io.ltq.api;

/**
 * A triple pattern whose matches may be missing from a partial answer.
 *
 * @param documentCount the failed or skipped documents in which it was to be looked up, or below which it lies
 */
public record IncompletePattern(String pattern, int documentCount) {}
