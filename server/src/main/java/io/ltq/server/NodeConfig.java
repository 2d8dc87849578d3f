package io.ltq.server;

import io.ltq.cluster.Member;
import io.ltq.cluster.log.LogStoreConfig;
import io.ltq.server.auth.AuthConfig;

/**
 * The configuration of one node process.
 *
 * @param coordinators the ZooKeeper connect string
 * @param options the settings that all nodes share
 */
record NodeConfig(
        Member self,
        String coordinators,
        ApiConfig api,
        AuthConfig auth,
        LogStoreConfig log,
        double targetUtilization,
        NodeOptions options) {}
