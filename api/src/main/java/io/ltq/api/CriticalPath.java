package io.ltq.api;

import java.util.List;

/**
 * The chains of links on which an ended query's last row and its end depended, each from a seed on. Times are those of the
 * query's last executor.
 *
 * @param lastRow empty without rows, and equal to {@code end} if the row waited for the end
 */
public record CriticalPath(List<Step> lastRow, List<Step> end) {
    /**
     * One document of a chain.
     *
     * @param engineMs from the previous step's response to this request
     * @param permitMs from then until the request was sent to the pod. It is known only for a document that was read
     * @param podMs from then until the query processed the response, or stopped
     */
    public record Step(String url, int engineMs, int permitMs, int podMs) {}
}
