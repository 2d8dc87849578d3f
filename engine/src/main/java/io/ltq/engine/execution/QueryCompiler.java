package io.ltq.engine.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.evaluation.syntax.Placeholders;
import io.ltq.engine.evaluation.syntax.QueryShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compiles requests, once for all that have the same {@link QueryShape}, seeds and rule. The result is the same with and
 * without the cache. See journal/query-shapes.md. Thread-safe.
 *
 * <p>Invariant: the cache has no term but namespaces, predicates and classes, so neither a plan nor the time to compile
 * reveals another term of an earlier query.
 */
final class QueryCompiler {
    /** About 100 homepage queries with their guards. */
    private static final int MAX_CACHED_CHARACTERS = 600_000;

    /** Far below the lengths at which descriptions are cut and guards are dropped, whatever the IRIs. */
    private static final int MAX_SHAPE_CHARACTERS = 30_000;

    private record ShapedRequest(QueryRequest withPlaceholders, Placeholders placeholders) {}

    private final Cache<QueryRequest, PreparedQuery> queriesByShape = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((QueryRequest request, PreparedQuery query) -> countCharacters(query))
            .build();

    /** Returns null unless the shape of {@code request} is cached. It takes microseconds and throws no refusal. */
    @Nullable
    PreparedQuery findQuery(QueryRequest request) {
        ShapedRequest shaped = findShape(request);
        PreparedQuery shared = shaped == null ? null : queriesByShape.getIfPresent(shaped.withPlaceholders());
        return shaped == null || shared == null ? null : shared.bindPlaceholders(request, shaped.placeholders());
    }

    /** Throws {@link LtqException} if the request is invalid, unsupported or too large. */
    PreparedQuery compileQuery(QueryRequest request) {
        ShapedRequest shaped = findShape(request);
        PreparedQuery shared = shaped == null ? null : findOrCompileShape(shaped.withPlaceholders());
        return shaped == null || shared == null
                ? new PreparedQuery(request)
                : shared.bindPlaceholders(request, shaped.placeholders());
    }

    /** Compiles outside the cache's lock, which would let one user's query delay another's. */
    private @Nullable PreparedQuery findOrCompileShape(QueryRequest shape) {
        PreparedQuery query = queriesByShape.getIfPresent(shape);
        if (query != null) {
            return query;
        }
        try {
            query = new PreparedQuery(shape);
        } catch (LtqException | Placeholders.UnboundException e) {
            // An error must quote the original text.
            return null;
        }
        if (!query.getRule().isShareable() || countCharacters(query) > MAX_SHAPE_CHARACTERS) {
            return null;
        }
        queriesByShape.put(shape, query);
        return query;
    }

    private static int countCharacters(PreparedQuery query) {
        return query.getRequest().query().length()
                + Objects.requireNonNullElse(query.getRequest().required(), "").length()
                + query.describePlan().length();
    }

    private static @Nullable ShapedRequest findShape(QueryRequest request) {
        Reachability rule = request.reachability();
        if (rule != null
                && !rule.equals(Reachability.ofRule(Reachability.Rule.QUERY))
                && !rule.equals(Reachability.ofRule(Reachability.Rule.DEMAND))) {
            return null;
        }
        QueryShape shape =
                QueryShape.findShape(request.query(), Objects.requireNonNullElse(request.parameters(), Map.of()));
        if (shape == null) {
            return null;
        }
        List<String> seeds = null;
        if (request.seeds() != null) {
            seeds = new ArrayList<>();
            for (String seed : request.seeds()) {
                String placeholder = seed == null ? null : shape.findPlaceholder(seed);
                if (placeholder == null || seeds.contains(placeholder)) {
                    return null;
                }
                seeds.add(placeholder);
            }
        }
        return new ShapedRequest(
                QueryRequest.newBuilder(shape.text())
                        .setSeeds(seeds)
                        .setReachability(rule)
                        .setRequired(request.required())
                        .build(),
                shape.createPlaceholders());
    }
}
