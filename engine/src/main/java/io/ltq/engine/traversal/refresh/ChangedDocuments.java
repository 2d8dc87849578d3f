package io.ltq.engine.traversal.refresh;

import io.ltq.engine.reachability.DocumentScope;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request's {@code changed} URLs and their redirect targets, in any spelling. Confined to the query's thread. */
final class ChangedDocuments {
    private final Set<String> normalizedUrls = new HashSet<>();

    /** The redirects that {@code previous} met count at once, since another link may reach their targets first. */
    ChangedDocuments(List<String> iris, @Nullable PreviousQuery previous) {
        iris.stream()
                .map(DocumentScope::findDocumentUrl)
                .filter(Objects::nonNull)
                .forEach(first -> {
                    String url = first;
                    while (url != null && normalizedUrls.add(DocumentScope.normalizeUrl(url))) {
                        url = previous == null ? null : previous.findRedirectTarget(url);
                    }
                });
    }

    boolean isEmpty() {
        return normalizedUrls.isEmpty();
    }

    boolean containsUrl(String url) {
        return !isEmpty() && normalizedUrls.contains(DocumentScope.normalizeUrl(url));
    }

    void recordRedirect(String url, String location) {
        if (containsUrl(url)) {
            normalizedUrls.add(DocumentScope.normalizeUrl(location));
        }
    }
}
