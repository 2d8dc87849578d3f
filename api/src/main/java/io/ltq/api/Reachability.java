package io.ltq.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Declares which documents a query may read.
 *
 * @param path the SPARQL property path of the {@code path} rule
 * @param within URL prefixes that narrow the rule; null for no restriction
 */
public record Reachability(
        Rule rule, @Nullable String path, @Nullable List<String> within) {
    /** The rules, as defined in docs/reachability.md. */
    public enum Rule implements WireNamed {
        PATH,
        QUERY,
        MATCH,
        SOLID,
        ALL,
        NONE
    }

    public Reachability {
        rule = Objects.requireNonNullElse(rule, path == null ? Rule.QUERY : Rule.PATH);
    }

    public static Reachability ofRule(Rule rule) {
        return new Reachability(rule, null, null);
    }

    public static Reachability ofPath(String path) {
        return new Reachability(Rule.PATH, path, null);
    }
}
