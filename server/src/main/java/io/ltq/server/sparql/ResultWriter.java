package io.ltq.server.sparql;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.ltq.api.Completeness;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TermEncoding;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.rdf.model.impl.Util;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.exec.RowSetStream;
import org.apache.jena.sparql.resultset.ResultsWriter;

/** Serializes the rows of a query in the standard formats. */
public final class ResultWriter {
    /** The JSON-LD writer buffers triples, and each decoded row has its own copy of a term that the query stores once. */
    private static final Interner<Node> NODES = Interners.newWeakInterner();

    /** The decoded form and a writer's escaped copies. */
    private static final int COPIES_PER_TERM = 3;

    private static final long BYTES_PER_BUFFERED_TRIPLE = 150;

    private ResultWriter() {}

    /** Estimates the heap of a writer: one row or, in the languages that group triples by subject, up to all rows. */
    static long estimateMemory(QueryHandle query, Lang language) {
        return List.of(Lang.JSONLD, Lang.TURTLE, Lang.TRIG).contains(language)
                ? COPIES_PER_TERM * query.getRetainedBytes() + BYTES_PER_BUFFERED_TRIPLE * query.getRowCount()
                : COPIES_PER_TERM * query.getMaxRowBytes();
    }

    /**
     * Writes {@code rows} in {@code language}: a result set format for SELECT and ASK, else an RDF format. A partial
     * {@code status} is marked where the format allows it.
     *
     * @param rows returns the same rows on every call
     * @throws LtqException {@code not_acceptable}, before the first byte, if the language cannot represent the rows
     */
    public static void writeResults(
            QueryEvent.Accepted accepted,
            Completeness status,
            Supplier<Stream<Map<String, RdfTerm>>> rows,
            Lang language,
            OutputStream output) {
        if (language.equals(ResultSetLang.RS_XML)) {
            rows.get().forEach(XmlCharacters::requireRepresentable);
        } else if (language.equals(Lang.RDFXML)) {
            rows.get().forEach(RdfXmlWriter::requireRepresentable);
        }
        writeRows(
                accepted,
                rows.get(),
                language,
                status == Completeness.PARTIAL ? PartialMarker.wrapOutput(output, language) : output);
    }

    private static void writeRows(
            QueryEvent.Accepted accepted, Stream<Map<String, RdfTerm>> rows, Lang language, OutputStream output) {
        switch (accepted.form()) {
            case ASK ->
                ResultsWriter.create()
                        .lang(language)
                        .build()
                        .write(output, rows.findAny().isPresent());
            case SELECT -> writeTable(accepted.variables(), rows, language, output);
            case CONSTRUCT, DESCRIBE -> {
                if (language.equals(Lang.RDFXML)) {
                    RdfXmlWriter.writeGraph(rows.iterator(), output);
                } else {
                    GraphWriter.writeGraph(rows.map(ResultWriter::toTriple), language, output);
                }
            }
        }
    }

    private static void writeTable(
            List<String> variables, Stream<Map<String, RdfTerm>> rows, Lang language, OutputStream output) {
        if (language.equals(ResultSetLang.RS_JSON)) {
            JsonTableWriter.writeTable(variables, rows.iterator(), output);
            return;
        }
        if (language.equals(ResultSetLang.RS_TSV)) {
            TsvTableWriter.writeTable(variables, rows.iterator(), output);
            return;
        }
        Stream<Binding> bindings = (language.equals(ResultSetLang.RS_XML)
                        ? rows.map(ResultWriter::escapeXmlDatatypes)
                        : rows.map(ResultWriter::prefixBlankNodes))
                .map(ResultWriter::toBinding);
        ResultsWriter.create()
                .lang(language)
                .build()
                .write(output, RowSetStream.create(Var.varList(variables), bindings.iterator()));
    }

    /** Jena's XML writer copies a datatype into its attribute unescaped, with which a pod could add rows. */
    private static Map<String, RdfTerm> escapeXmlDatatypes(Map<String, RdfTerm> row) {
        return RowEscaping.escapeTerms(
                row,
                term -> term.datatype() == null
                        ? term
                        : RdfTerm.ofLiteral(term.value(), Util.substituteStandardEntities(term.datatype()), null));
    }

    /** Jena's CSV writer omits the {@code _:} that distinguishes a blank node from a literal. */
    private static Map<String, RdfTerm> prefixBlankNodes(Map<String, RdfTerm> row) {
        return RowEscaping.escapeTerms(
                row,
                term -> term.type().equals(RdfTerm.BLANK_NODE)
                        ? RdfTerm.ofLiteral("_:" + term.value(), null, null)
                        : term);
    }

    private static Binding toBinding(Map<String, RdfTerm> row) {
        BindingBuilder builder = Binding.builder();
        row.forEach((variable, term) -> builder.add(Var.alloc(variable), TermEncoding.toNode(term)));
        return builder.build();
    }

    private static Triple toTriple(Map<String, RdfTerm> row) {
        return Triple.create(toSharedNode(row, "subject"), toSharedNode(row, "predicate"), toSharedNode(row, "object"));
    }

    private static Node toSharedNode(Map<String, RdfTerm> row, String variable) {
        RdfTerm term = Objects.requireNonNull(row.get(variable));
        return NODES.intern(TermEncoding.toNode(term));
    }
}
