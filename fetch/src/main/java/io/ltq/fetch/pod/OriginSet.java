package io.ltq.fetch.pod;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A configured list of origins, whose hosts may contain wildcards. Immutable. */
public final class OriginSet {
    private final Set<String> exactOrigins = new HashSet<>();
    private final List<UrlPattern> wildcardOrigins = new ArrayList<>();

    public OriginSet(List<String> origins, String optionName) {
        for (String text : origins) {
            UrlPattern pattern = UrlPattern.parse(text, optionName);
            if (!pattern.getPath().isEmpty()) {
                throw UrlPattern.createError(text, optionName, "an origin has no path; use " + pattern.getOrigin());
            }
            if (pattern.hasHostWildcard()) {
                wildcardOrigins.add(pattern);
            } else {
                exactOrigins.add(pattern.getOrigin());
            }
        }
    }

    public boolean contains(String origin) {
        for (UrlPattern pattern : wildcardOrigins) {
            if (pattern.matchesOrigin(origin)) {
                return true;
            }
        }
        return exactOrigins.contains(origin);
    }
}
