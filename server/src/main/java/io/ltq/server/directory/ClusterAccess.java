package io.ltq.server.directory;

import io.ltq.cluster.log.QueryLogStore;
import io.ltq.cluster.membership.Membership;

/** This node's access to the state of the cluster. */
public record ClusterAccess(Membership membership, QueryLogStore logStore, Readiness readiness) {}
