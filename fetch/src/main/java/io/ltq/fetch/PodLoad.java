package io.ltq.fetch;

import java.util.Comparator;

/**
 * A pod in high demand.
 *
 * @param demandPerSecond the documents that queries asked for, including those served without a request
 * @param queueLength the requests that wait for a permit
 */
public record PodLoad(String pod, int demandPerSecond, int queueLength) {
    public static final Comparator<PodLoad> HOTTEST_FIRST =
            Comparator.comparingInt(load -> -(load.demandPerSecond() + load.queueLength()));
}
