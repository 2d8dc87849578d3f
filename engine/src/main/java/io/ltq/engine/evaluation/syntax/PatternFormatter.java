package io.ltq.engine.evaluation.syntax;

import org.apache.jena.graph.Node;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.PathWriter;
import org.apache.jena.sparql.util.FmtUtils;

/** Writes triple patterns in SPARQL syntax. */
public final class PatternFormatter {
    private PatternFormatter() {}

    public static String formatPattern(TriplePath pattern, PrefixMapping prefixes) {
        String predicate = pattern.isTriple()
                ? formatNode(pattern.getPredicate(), prefixes)
                : PathWriter.asString(pattern.getPath(), new Prologue(prefixes));
        return formatNode(pattern.getSubject(), prefixes) + " " + predicate + " "
                + formatNode(pattern.getObject(), prefixes);
    }

    /** Writes a variable that has no name in the query text as a blank node. */
    public static String formatNode(Node node, PrefixMapping prefixes) {
        return Var.isBlankNodeVar(node) ? "_:b" + node.getName().substring(1) : FmtUtils.stringForNode(node, prefixes);
    }
}
