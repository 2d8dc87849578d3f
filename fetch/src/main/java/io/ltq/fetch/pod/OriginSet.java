package io.ltq.fetch.pod;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A configured list of origins, whose hosts may contain wildcards. Immutable. */
public final class OriginSet {
    private final List<String> origins;
    private final Set<String> exactOrigins = new HashSet<>();
    private final List<UrlPattern> wildcardPatterns = new ArrayList<>();
    private final WildcardIndex wildcardOrigins;

    public OriginSet(List<String> origins, String optionName) {
        this.origins = List.copyOf(origins);
        for (String text : origins) {
            UrlPattern pattern = UrlPattern.parse(text, optionName);
            if (!pattern.getPath().isEmpty()) {
                throw UrlPattern.createError(text, optionName, "an origin has no path; use " + pattern.getOrigin());
            }
            if (pattern.hasHostWildcard()) {
                wildcardPatterns.add(pattern);
            } else {
                exactOrigins.add(pattern.getOrigin());
            }
        }
        wildcardOrigins = new WildcardIndex(wildcardPatterns);
    }

    public boolean contains(String origin) {
        return exactOrigins.contains(origin)
                || !wildcardOrigins.findMatches(origin).isEmpty();
    }

    /** Returns the entries in normal form. */
    Stream<String> streamOrigins() {
        return Stream.concat(exactOrigins.stream(), wildcardPatterns.stream().map(UrlPattern::getOrigin));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OriginSet set && origins.equals(set.origins);
    }

    @Override
    public int hashCode() {
        return origins.hashCode();
    }
}
