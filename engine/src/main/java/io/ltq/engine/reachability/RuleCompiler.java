package io.ltq.engine.reachability;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.evaluation.syntax.QueryParser;
import io.ltq.engine.reachability.demand.DemandCompiler;
import io.ltq.engine.reachability.demand.DemandRule;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.path.PathWriter;
import org.jspecify.annotations.Nullable;

/** Validates a request's seeds and reachability rule, applies their defaults and compiles them. */
public final class RuleCompiler {
    private static final int MAX_SEEDS = 10_000;
    private static final int MAX_WITHIN_PREFIXES = 1_000;

    // Together these bound the recursion depth of parsing and compiling a path.
    private static final int MAX_PATH_CHARACTERS = 16_384;
    private static final int MAX_PATH_OPERATORS = 2_000;
    private static final int MAX_PATH_PARENTHESES = 100;

    private RuleCompiler() {}

    /**
     * Compiles the rule of {@code request}, whose parsed query is {@code query}.
     *
     * @throws LtqException if there is no seed, or the seeds or the rule are invalid or too large
     */
    public static CompiledRule compileRule(QueryRequest request, Query query) {
        QueryPatterns patterns = new QueryPatterns(query);
        List<String> seeds = selectSeeds(request.seeds(), query, patterns);
        Reachability reachability = applyDefaultRule(request.reachability(), patterns, seeds);
        validateRule(reachability);
        LinkRule links = switch (requireNonNull(reachability.rule())) {
            case PATH ->
                compilePath(
                        parsePath("reachability.path", requireNonNull(reachability.path()), query),
                        seeds,
                        query.getPrefixMapping(),
                        ProfileScope.NONE);
            case QUERY, DEMAND -> ChainCompiler.compileChains(patterns, seeds, query.getPrefixMapping());
            case MATCH -> PatternRule.compileMatch(patterns);
            case SOLID -> PatternRule.compileSolid(patterns, seeds);
            case ALL -> PatternRule.compileAll();
            case NONE -> PatternRule.compileNone();
        };
        DemandRule demand =
                reachability.rule() == Reachability.Rule.DEMAND ? DemandCompiler.compileGuards(query, seeds) : null;
        PathAutomaton required = request.required() == null
                ? new AutomatonBuilder().buildAutomaton(ProfileScope.NONE, List.of())
                : compilePath(
                        parsePath("required", request.required(), query),
                        seeds,
                        query.getPrefixMapping(),
                        getProfileScope(reachability.rule()));
        return new CompiledRule(
                seeds, reachability, links, demand, new DocumentScope(reachability.within()), required, patterns);
    }

    /** Returns where {@code rule} looks for the triples of a term, and the {@code required} path therefore does. */
    private static ProfileScope getProfileScope(Reachability.Rule rule) {
        return switch (rule) {
            case PATH, MATCH, NONE -> ProfileScope.NONE;
            case QUERY, DEMAND -> ProfileScope.EXTENDED;
            case SOLID, ALL -> ProfileScope.TRANSITIVE;
        };
    }

    private static List<String> selectSeeds(@Nullable List<String> requested, Query query, QueryPatterns patterns) {
        List<String> seeds = requested == null
                ? listDefaultSeeds(query, patterns)
                : requested.stream()
                        .filter(seed -> !Vocabulary.NIL.equals(seed))
                        .toList();
        if (seeds.isEmpty()) {
            throw new LtqException(
                    ErrorCode.INVALID_QUERY,
                    "the query has no seed: set seeds, or put an http(s) IRI in subject or object position"
                            + " or in VALUES; an IRI in GRAPH, FROM, BIND or FILTER is no seed");
        }
        requireAtMost("seeds", seeds.size(), MAX_SEEDS, "IRIs");
        for (String seed : seeds) {
            if (seed == null || DocumentScope.findDocumentUrl(seed) == null) {
                throw new LtqException(ErrorCode.INVALID_REQUEST, "seeds must be http(s) IRIs, got " + seed);
            }
        }
        return seeds.stream().distinct().toList();
    }

    /** The IRIs after DESCRIBE count as subjects. */
    private static List<String> listDefaultSeeds(Query query, QueryPatterns patterns) {
        return Stream.concat(patterns.listTerms(false).stream(), query.getResultURIs().stream())
                .filter(Node::isURI)
                .map(Node::getURI)
                .filter(iri -> DocumentScope.findDocumentUrl(iri) != null)
                .toList();
    }

    private static Reachability applyDefaultRule(
            @Nullable Reachability requested, QueryPatterns patterns, List<String> seeds) {
        if (requested != null && requested.rule() != null) {
            return requested;
        }
        Set<Node> terms = patterns.listTerms(true);
        boolean hasSeed = seeds.stream().map(NodeFactory::createURI).anyMatch(terms::contains);
        return new Reachability(
                hasSeed ? Reachability.Rule.QUERY : Reachability.Rule.MATCH,
                null,
                requested == null ? null : requested.within());
    }

    private static void validateRule(Reachability reachability) {
        if ((reachability.rule() == Reachability.Rule.PATH) != (reachability.path() != null)) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "reachability.path is required with rule \"path\" and not allowed with any other rule");
        }
        List<String> within = reachability.within();
        if (within != null) {
            requireAtMost("reachability.within", within.size(), MAX_WITHIN_PREFIXES, "prefixes");
            if (within.stream().anyMatch(Objects::isNull)) {
                throw new LtqException(ErrorCode.INVALID_REQUEST, "reachability.within must not contain null");
            }
        }
    }

    private static Path parsePath(String field, String text, Query query) {
        requireAtMost(field, text.length(), MAX_PATH_CHARACTERS, "characters");
        requireAtMost(field, countCharacters(text, "/|"), MAX_PATH_OPERATORS, "'/' and '|' characters");
        requireAtMost(field, countCharacters(text, "("), MAX_PATH_PARENTHESES, "pairs of parentheses");
        try {
            return QueryParser.parsePath(text, query);
        } catch (LtqException e) {
            throw e.getCode() == ErrorCode.REQUEST_TOO_LARGE
                    ? new LtqException(e.getCode(), field + ": " + e.getDetail(), e)
                    : new LtqException(
                            ErrorCode.INVALID_REQUEST, field + " is not a SPARQL property path: " + e.getDetail(), e);
        }
    }

    private static PathAutomaton compilePath(
            Path path, List<String> seeds, PrefixMapping prefixes, ProfileScope profileScope) {
        AutomatonBuilder builder = new AutomatonBuilder();
        int startState = builder.addState();
        int endState = builder.addState();
        builder.markFetched(endState);
        builder.addPath(path, false, startState, endState);
        seeds.forEach(seed -> builder.addStart(seed, startState));
        return builder.buildAutomaton(
                profileScope, List.of("every term along " + PathWriter.asString(path, new Prologue(prefixes))));
    }

    private static long countCharacters(String text, String characters) {
        return text.chars()
                .filter(character -> characters.indexOf(character) >= 0)
                .count();
    }

    private static void requireAtMost(String field, long count, int limit, String unit) {
        if (count > limit) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE, field + " may have at most " + limit + " " + unit + ", got " + count);
        }
    }
}
