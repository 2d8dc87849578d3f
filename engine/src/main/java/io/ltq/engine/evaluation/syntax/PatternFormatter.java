package io.ltq.engine.evaluation.syntax;

import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.PathWriter;
import org.apache.jena.sparql.serializer.SerializationContext;
import org.apache.jena.sparql.util.FmtUtils;
import org.apache.jena.sparql.util.NodeToLabelMap;

/** Writes triple patterns in SPARQL syntax. */
public final class PatternFormatter {
    /** The start of a typed literal that is the same term without its quotes and datatype, if Jena omits those. */
    private static final Pattern ABBREVIABLE_LITERAL =
            Pattern.compile("\"(?:[+-]?(?:[0-9]*+\\.)?[0-9]++|true|false)\"\\^\\^");

    private PatternFormatter() {}

    /**
     * Returns what {@code writer} writes, with abbreviated literals only if all of them allow it. Jena also abbreviates
     * lexical forms that are no such token of SPARQL, as the decimal {@code "1."}.
     */
    public static String formatSyntax(
            PrefixMapping prefixes, NodeToLabelMap labels, Function<SerializationContext, String> writer) {
        String text = writer.apply(new SerializationContext(prefixes, labels, /* usePlainLiterals= */ false));
        boolean isAbbreviable = text.contains("\"^^")
                && !ABBREVIABLE_LITERAL.matcher(text).replaceAll("").contains("\"^^");
        return isAbbreviable
                ? writer.apply(new SerializationContext(prefixes, labels, /* usePlainLiterals= */ true))
                : text;
    }

    public static String formatPattern(TriplePath pattern, PrefixMapping prefixes) {
        String predicate = pattern.isTriple()
                ? formatNode(pattern.getPredicate(), prefixes)
                : PathWriter.asString(pattern.getPath(), new Prologue(prefixes));
        return formatNode(pattern.getSubject(), prefixes) + " " + predicate + " "
                + formatNode(pattern.getObject(), prefixes);
    }

    /** Writes a variable that has no name in the query text as a blank node. */
    public static String formatNode(Node node, PrefixMapping prefixes) {
        if (node.isVariable()) {
            Node written = LocalVariables.toWrittenTerm(node);
            return Var.isBlankNodeVar(written) ? "_:b" + written.getName().substring(1) : written.toString();
        }
        return node.isLiteral()
                ? formatSyntax(prefixes, new NodeToLabelMap(), context -> FmtUtils.stringForNode(node, context))
                : FmtUtils.stringForNode(node, prefixes);
    }
}
