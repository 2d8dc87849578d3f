package io.ltq.engine.record;

import io.ltq.api.Reason;
import java.util.Map;
import java.util.Set;

/**
 * What earlier executors learned about the slow requests of a query. No row depends on it.
 *
 * @param slowUrls the URLs whose requests took long and did not fail, or had not yet
 * @param failures the URLs for which the query waited in vain
 */
public record FetchHints(Set<String> slowUrls, Map<String, Reason> failures) {
    public static final FetchHints NONE = new FetchHints(Set.of(), Map.of());

    public boolean isEmpty() {
        return slowUrls.isEmpty() && failures.isEmpty();
    }
}
