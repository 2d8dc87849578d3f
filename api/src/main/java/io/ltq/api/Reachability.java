package io.ltq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Declares which documents a query may read.
 *
 * @param rule null in a request that leaves the choice to the engine; never null in an event or a manifest
 * @param path the SPARQL property path of the {@code path} rule
 * @param within URL prefixes that narrow the rule; null for no restriction
 * @param linkQueries the SPARQL queries whose {@code ?link} terms the {@code demand} rule follows; set by the engine,
 *     and ignored in a request
 */
public record Reachability(
        @Nullable Rule rule,
        @Nullable String path,
        @Nullable List<String> within,
        @Nullable List<String> linkQueries) {
    /** The rules, as defined in docs/apps/reachability.md. */
    public enum Rule implements WireNamed {
        PATH,
        QUERY,
        DEMAND,
        MATCH,
        SOLID,
        ALL,
        NONE
    }

    public Reachability {
        if (rule == null && path != null) {
            rule = Rule.PATH;
        }
    }

    public Reachability(@Nullable Rule rule, @Nullable String path, @Nullable List<String> within) {
        this(rule, path, within, null);
    }

    public static Reachability ofRule(Rule rule) {
        return new Reachability(rule, null, null);
    }

    public static Reachability ofPath(String path) {
        return new Reachability(Rule.PATH, path, null);
    }
}
