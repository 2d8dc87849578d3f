package io.ltq.cluster.membership.view;

/** What a member asks the supervisor for in its heartbeat. */
public enum Intent {
    /** To own shards. */
    SERVE,
    /** To hand its shards over. */
    DRAIN,
    /** To be removed. It has given up its lease for good and has no request in progress. */
    STOP
}
