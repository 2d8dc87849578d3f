package io.ltq.server.sparql;

import static java.util.stream.Collectors.joining;

import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.TermEncoding;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.jena.atlas.io.AWriter;
import org.apache.jena.atlas.io.IO;
import org.apache.jena.atlas.io.StringWriterI;
import org.apache.jena.graph.Node;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.riot.out.NodeFormatter;

/**
 * Serializes the rows of a SELECT as SPARQL TSV results. A literal that a spreadsheet would evaluate has its first
 * character written as a Turtle numeric escape, which denotes the same term; see journal/safe-defaults.md.
 */
final class TsvTableWriter {
    private TsvTableWriter() {}

    static void writeTable(List<String> variables, Iterator<Map<String, RdfTerm>> rows, OutputStream output) {
        AWriter writer = IO.wrapUTF8(output);
        NodeFormatter formatter = new TurtleTermFormatter();
        writer.write(variables.stream().map(variable -> "?" + variable).collect(joining("\t", "", "\n")));
        while (rows.hasNext()) {
            Map<String, RdfTerm> row = rows.next();
            String separator = "";
            for (String variable : variables) {
                writer.write(separator);
                separator = "\t";
                RdfTerm term = row.get(variable);
                if (term != null) {
                    writeTerm(term, formatter, writer);
                }
            }
            writer.write("\n");
        }
        writer.flush();
    }

    private static void writeTerm(RdfTerm term, NodeFormatter formatter, AWriter writer) {
        Node node = TermEncoding.toNode(term);
        String value = term.value();
        if (!node.isLiteral() || value.isEmpty() || Character.isLetterOrDigit(value.charAt(0))) {
            formatter.format(writer, node);
        } else {
            writer.write(formatPossibleFormula(node, formatter));
        }
    }

    private static String formatPossibleFormula(Node node, NodeFormatter formatter) {
        StringWriterI buffer = new StringWriterI();
        formatter.format(buffer, node);
        String field = buffer.toString();
        // A spreadsheet removes the quotes of a field before it looks for a formula.
        if (!SpreadsheetFormulas.isFormula(field.replace("\"", ""))) {
            return field;
        }
        String quotedLiteral = NodeFmtLib.strNT(node);
        return "\"\\u%04X%s".formatted((int) quotedLiteral.charAt(1), quotedLiteral.substring(2));
    }
}
