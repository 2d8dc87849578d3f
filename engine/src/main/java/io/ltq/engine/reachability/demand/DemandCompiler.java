package io.ltq.engine.reachability.demand;

import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.QueryPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the guards of a query: {@link ScopeAnalysis} finds the necessary conditions of each pattern,
 * {@link GuardBuilder} applies them to the {@link ChainSet}, and {@link GuardWriter} writes the result. The engine evaluates
 * that SPARQL with its ordinary operators. A query that allows no safe guard, or is too large, follows every link.
 */
public final class DemandCompiler {
    private static final int MAX_CHARACTERS = 100_000;
    private static final String EVERY_LINK = "SELECT DISTINCT ?link WHERE { { ?link ?p ?o } UNION { ?s ?p ?link } }";

    private final SparqlWriter writer;

    private final @Nullable LeaderQuery leaders;
    private final List<GuardWriter.GuardText> guards;
    private final String leaderHead;
    private final Map<Node, CertainLinks> certainLinks = new LinkedHashMap<>();

    private DemandCompiler(Query query, List<String> seeds) {
        if (query.isDescribeType()) {
            throw new UnguardableException("DESCRIBE looks in every document read");
        }
        Set<Node> seedNodes = seeds.stream().map(NodeFactory::createURI).collect(Collectors.toCollection(HashSet::new));
        LeaderQuery candidate = LeaderQuery.findLeaderQuery(query);
        ScopeAnalysis analysis = new ScopeAnalysis(query, seedNodes, candidate == null ? null : candidate.key());
        List<Guard> built = GuardBuilder.buildGuards(analysis, seedNodes);
        writer = new SparqlWriter(query);
        GuardWriter guardWriter = new GuardWriter(analysis.getTable(), writer);
        requireShortText(built.stream().mapToLong(guardWriter::measureGuard).sum());
        guards = built.stream().map(guardWriter::formatGuard).toList();
        leaders = guards.stream().anyMatch(guard -> guard.key() != null) ? candidate : null;
        leaderHead = leaders == null ? "" : leaders.formatHead(writer);
        findCertainLinks(built, analysis.getTable(), seedNodes);
    }

    /** Returns the guards of {@code query}, which must be valid and supported. */
    public static DemandRule compileGuards(Query query, List<String> seeds) {
        try {
            return new DemandCompiler(query, seeds).createRule();
        } catch (UnguardableException e) {
            return createUnguardedRule(requireNonNull(e.getMessage()));
        } catch (LtqException e) {
            return createUnguardedRule(
                    e.getCode() == ErrorCode.REQUEST_TOO_LARGE
                            ? "its link queries are too large"
                            : "its link queries do not compile: " + e.getDetail());
        }
    }

    private static DemandRule createUnguardedRule(String cause) {
        return new DemandRule(List.of(EVERY_LINK), null, null, null, Map.of(), List.of("no guards, because " + cause));
    }

    private static void requireShortText(long characterCount) {
        UnguardableException.requireAtMost(characterCount, MAX_CHARACTERS, "characters");
    }

    private void findCertainLinks(List<Guard> built, ConditionTable table, Set<Node> seeds) {
        for (int id = 0; id < table.getSize(); id++) {
            if (table.getCondition(id) instanceof Condition.Pattern pattern && seeds.contains(pattern.getSubject())) {
                certainLinks.computeIfAbsent(
                        pattern.getSubject(), seed -> CertainLinks.findLinks(seed, new BitSet(), built, table));
            }
        }
        for (int index = 0; index < built.size(); index++) {
            Guard guard = built.get(index);
            if (guards.get(index).key() == null) {
                certainLinks.computeIfAbsent(
                        toGuardNumber(index),
                        unused -> CertainLinks.findLinks(guard.link(), guard.conditions(), built, table));
            }
        }
    }

    private static Node toGuardNumber(int index) {
        return NodeValue.makeInteger(index).asNode();
    }

    private DemandRule createRule() {
        List<String> linkQueries = new ArrayList<>();
        long characterCount = 0;
        for (GuardWriter.GuardText guard : guards) {
            String text = writer.addPrologue(formatLinkQuery(guard));
            requireShortText(characterCount += text.length());
            linkQueries.add(text);
        }
        QueryPlan linkPlan = compileLinkPlan(guard -> guard.linkPredicate() == null);
        return new DemandRule(
                linkQueries, linkPlan, compileBackwardGuards(), compileTopK(), certainLinks, describeGuards());
    }

    private DemandRule.@Nullable BackwardGuards compileBackwardGuards() {
        Set<Node> predicates = guards.stream()
                .map(GuardWriter.GuardText::linkPredicate)
                .filter(Objects::nonNull)
                .collect(Collectors.toUnmodifiableSet());
        return predicates.isEmpty()
                ? null
                : new DemandRule.BackwardGuards(compileLinkPlan(guard -> guard.linkPredicate() != null), predicates);
    }

    /** Repeated links are harmless, but the scheduler counts the rows that have a key. */
    private QueryPlan compileLinkPlan(Predicate<GuardWriter.GuardText> isIncluded) {
        String keyedUnion = formatUnion(isIncluded.and(guard -> guard.key() != null));
        return QueryPlan.compileAuxiliary(writer.addPrologue("SELECT ?link ?linkKey ?linkSource ?linkGuard { "
                + formatUnion(isIncluded.and(guard -> guard.key() == null))
                + (leaders == null ? "" : " UNION { SELECT DISTINCT * { " + keyedUnion + " } }") + " }"));
    }

    private DemandRule.@Nullable TopK compileTopK() {
        if (leaders == null) {
            return null;
        }
        QueryPlan plan = QueryPlan.compileAuxiliary(
                writer.addPrologue(leaderHead + " LIMIT " + leaders.rowCount() + leaders.formatTail(writer)));
        int keyColumn = plan.getVariables().indexOf(leaders.key().getVarName());
        return new DemandRule.TopK(plan, keyColumn, leaders.isDescending(), leaders.rowCount());
    }

    private String formatLinkQuery(GuardWriter.GuardText guard) {
        List<String> lines = new ArrayList<>(guard.lines());
        if (leaders != null && guard.key() != null) {
            String lastLeader =
                    leaderHead + " OFFSET " + (leaders.rowCount() - 1) + " LIMIT 1" + leaders.formatTail(writer);
            lines.add(
                    0,
                    "OPTIONAL { SELECT (" + leaders.key() + " AS ?linkThreshold) WHERE {\n" + lastLeader.indent(4)
                            + "  } }");
            lines.add("FILTER (!COALESCE(" + guard.key() + (leaders.isDescending() ? " < " : " > ")
                    + "?linkThreshold, false))");
        }
        return "SELECT DISTINCT (" + guard.link() + " AS ?link) WHERE {\n  " + String.join("\n  ", lines) + "\n}";
    }

    private String formatUnion(Predicate<GuardWriter.GuardText> isIncluded) {
        StringJoiner branches = new StringJoiner(" UNION ").setEmptyValue("{ VALUES ?link {} }");
        guards.stream().filter(isIncluded).forEach(guard -> branches.add(formatBranch(guard)));
        return branches.toString();
    }

    private String formatBranch(GuardWriter.GuardText guard) {
        int index = guards.indexOf(guard);
        return "{ SELECT (" + guard.link() + " AS ?link)"
                + (guard.key() == null ? "" : " (" + guard.key() + " AS ?linkKey)")
                + (guard.isKeyListed() ? " ?linkSource" : "")
                + (certainLinks.containsKey(toGuardNumber(index)) ? " (" + index + " AS ?linkGuard)" : "")
                + " { " + String.join(" ", guard.reducedLines()) + " } }";
    }

    private List<String> describeGuards() {
        List<String> lines = new ArrayList<>();
        for (GuardWriter.GuardText guard : guards) {
            lines.add("follows " + guard.link() + " where");
            guard.lines().forEach(line -> lines.add("  " + line));
            if (leaders != null && guard.key() != null) {
                lines.add("  " + guard.key() + " can be in the first " + leaders.rowCount() + " rows");
            }
        }
        return lines;
    }
}
