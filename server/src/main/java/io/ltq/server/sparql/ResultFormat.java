package io.ltq.server.sparql;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import io.ltq.server.http.ContentNegotiation;
import io.vertx.core.http.HttpServerRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.resultset.ResultSetLang;

/** The response formats of {@code /sparql}, in order of preference. */
enum ResultFormat {
    JSON("application/sparql-results+json", ResultSetLang.RS_JSON, false),
    XML("application/sparql-results+xml", ResultSetLang.RS_XML, false),
    CSV("text/csv", ResultSetLang.RS_CSV, false),
    TSV("text/tab-separated-values", ResultSetLang.RS_TSV, false),
    PLAIN_JSON("application/json", ResultSetLang.RS_JSON, false),
    PLAIN_XML("application/xml", ResultSetLang.RS_XML, false),
    TURTLE("text/turtle", Lang.TURTLE, true),
    N_TRIPLES("application/n-triples", Lang.NTRIPLES, true),
    N_QUADS("application/n-quads", Lang.NQUADS, true),
    TRIG("application/trig", Lang.TRIG, true),
    JSON_LD("application/ld+json", Lang.JSONLD, true),
    RDF_XML("application/rdf+xml", Lang.RDFXML, true);

    private final String mediaType;

    @SuppressWarnings("ImmutableEnumChecker") // Jena's Lang constants are never modified.
    private final Lang language;

    private final boolean graphFormat;

    ResultFormat(String mediaType, Lang language, boolean graphFormat) {
        this.mediaType = mediaType;
        this.language = language;
        this.graphFormat = graphFormat;
    }

    /** Returns the format for {@code form} that the request prefers, or throws {@code not_acceptable}. */
    static ResultFormat negotiateFormat(HttpServerRequest request, QueryForm form) {
        boolean graphResult = form == QueryForm.CONSTRUCT || form == QueryForm.DESCRIBE;
        List<ResultFormat> formats = Arrays.stream(values())
                .filter(format -> format.graphFormat == graphResult)
                .toList();
        List<String> mediaTypes =
                formats.stream().map(format -> format.mediaType).toList();
        String selectedType = ContentNegotiation.selectMediaType(request, mediaTypes);
        if (selectedType == null) {
            throw new LtqException(
                    ErrorCode.NOT_ACCEPTABLE, "for query form " + form + ", Accept must allow one of " + mediaTypes);
        }
        return formats.get(mediaTypes.indexOf(selectedType));
    }

    String getContentType() {
        return mediaType.startsWith("text/") ? mediaType + "; charset=utf-8" : mediaType;
    }

    Map<String, RdfTerm> escapeRow(Map<String, RdfTerm> row) {
        return this == CSV ? SpreadsheetFormulas.escapeRow(row) : row;
    }

    Lang getLanguage() {
        return language;
    }
}
