package io.ltq.server.admission;

import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The event loops whose lag counts as a node's load.
 *
 * @param queryLoops run the slices of queries
 * @param networkLoops serve the connections to pods and peers
 */
public record EventLoops(
        List<? extends ScheduledExecutorService> queryLoops, List<? extends ScheduledExecutorService> networkLoops) {
    public static int countQueryLoops(int coreCount) {
        return coreCount - coreCount / 2;
    }
}
