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
        Member self, String coordinators, ApiConfig api, AuthConfig auth, LogStoreConfig log, NodeOptions options) {
    NodeConfig {
        if (!(options.targetUtilization > 0 && options.targetUtilization <= 1)) {
            throw new IllegalArgumentException(
                    "--target-utilization must be in (0, 1], got " + options.targetUtilization);
        }
    }
}
