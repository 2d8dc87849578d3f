package io.ltq.fetch;

/**
 * A pod in high demand.
 *
 * @param demandPerSecond the documents that queries asked for, including those served without a request
 * @param queueLength the requests that wait for a permit
 */
public record PodLoad(String pod, int demandPerSecond, int queueLength) {}
