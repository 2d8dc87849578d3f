package io.ltq.cluster.peer;

/**
 * A request without a result. At any time exactly one component holds it: the local fetcher, one connection or the
 * router's retry queue. That is why it gets exactly one result.
 *
 * @param urgent whether the request and its result bypass batching
 */
record OpenRequest(ClusterSession session, int requestId, String url, boolean urgent) {}
