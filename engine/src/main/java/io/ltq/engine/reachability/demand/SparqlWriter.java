package io.ltq.engine.reachability.demand;

import io.ltq.engine.evaluation.syntax.PatternFormatter;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.jena.atlas.io.IndentedLineBuffer;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.serializer.FormatterElement;
import org.apache.jena.sparql.serializer.SerializationContext;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.util.ExprUtils;
import org.apache.jena.sparql.util.NodeToLabelMap;
import org.apache.jena.vocabulary.XSD;

/** Writes the parts of link queries with the prefixes of the query. Every IRI is absolute or prefixed. */
final class SparqlWriter {
    private static final String STRING_OR_IRI = "\"(?:[^\"\\\\]++|\\\\.)*+\"|<[^<>\\s]*+>";
    private static final Pattern NOW_CALL = Pattern.compile(STRING_OR_IRI + "|((?i)now\\(\\))");
    /** The start of the name by which Jena knows a blank node of the query. It writes that name beside a path. */
    private static final Pattern BLANK_NODE_MARKER = Pattern.compile(STRING_OR_IRI + "|(\\?\\?)");

    private static final Pattern PREFIX_NAME = Pattern.compile("(?<![\\p{L}\\p{N}_.-])[\\p{L}\\p{N}_.-]*+(?=:)");
    private static final Pattern IRI_CALL = Pattern.compile("(?i)\\b[IU]RI\\(");

    private final Query query;
    private final PrefixMapping prefixes;
    private final NodeToLabelMap labels = new NodeToLabelMap();

    SparqlWriter(Query query) {
        this.query = query;
        this.prefixes = query.getPrefixMapping();
    }

    /** Returns {@code text} with the literal of {@code nowEpochMillis} in place of each call of NOW(). */
    static String substituteNow(String text, long nowEpochMillis) {
        String literal = "\"" + Instant.ofEpochMilli(nowEpochMillis) + "\"^^<" + XSD.dateTime.getURI() + ">";
        return text.contains("()") ? replaceTokens(text, NOW_CALL, literal) : text;
    }

    /** Returns {@code body} after the declarations that it needs. */
    String addPrologue(String body) {
        StringBuilder text = new StringBuilder();
        if (body.contains("(") && IRI_CALL.matcher(body).find()) {
            text.append("BASE <").append(query.getBaseURI()).append(">\n");
        }
        PREFIX_NAME
                .matcher(body)
                .results()
                .map(MatchResult::group)
                .distinct()
                .sorted()
                .forEach(name -> {
                    String namespace = prefixes.getNsPrefixURI(name);
                    if (namespace != null) {
                        text.append("PREFIX ")
                                .append(name)
                                .append(": <")
                                .append(namespace)
                                .append(">\n");
                    }
                });
        return text.append(body).toString();
    }

    String formatPattern(TriplePath pattern) {
        return PatternFormatter.formatPattern(pattern, prefixes) + " .";
    }

    String formatValues(List<Var> variables, List<List<Node>> rows) {
        return "VALUES " + formatTuple(variables)
                + rows.stream().map(this::formatTuple).collect(Collectors.joining(" ", " { ", " }"));
    }

    /** Returns {@code expression} in parentheses. */
    String formatExpression(Expr expression) {
        String text = formatSyntax((buffer, context) -> ExprUtils.fmtSPARQL(buffer, expression, context));
        boolean isOperator = expression instanceof ExprFunction call && call.getOpName() != null;
        return labelBlankNodes(isOperator ? text : "(" + text + ")");
    }

    /** Returns the items of a SELECT or GROUP BY clause. */
    String formatBindings(VarExprList bindings) {
        return bindings.getVars().stream()
                .map(variable -> {
                    if (!bindings.hasExpr(variable)) {
                        return variable.toString();
                    }
                    String expression = formatExpression(bindings.getExpr(variable));
                    return variable.isNamedVar() ? "(" + expression + " AS " + variable + ")" : expression;
                })
                .collect(Collectors.joining(" "));
    }

    String formatElement(Element element) {
        return labelBlankNodes(formatSyntax((buffer, context) -> FormatterElement.format(buffer, context, element))
                .strip());
    }

    private String formatSyntax(BiConsumer<IndentedLineBuffer, SerializationContext> writer) {
        return PatternFormatter.formatSyntax(prefixes, labels, context -> {
            IndentedLineBuffer buffer = new IndentedLineBuffer();
            writer.accept(buffer, context);
            return buffer.asString();
        });
    }

    private static String labelBlankNodes(String text) {
        return text.contains("??") ? replaceTokens(text, BLANK_NODE_MARKER, "_:node") : text;
    }

    /** Replaces the matches of the first group of {@code tokens}, whose other alternatives skip strings and IRIs. */
    private static String replaceTokens(String text, Pattern tokens, String replacement) {
        return tokens.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(match.group(1) == null ? match.group() : replacement));
    }

    private String formatTuple(List<? extends Node> terms) {
        return terms.stream()
                .map(term -> PatternFormatter.formatNode(term, prefixes))
                .collect(Collectors.joining(" ", "(", ")"));
    }
}
