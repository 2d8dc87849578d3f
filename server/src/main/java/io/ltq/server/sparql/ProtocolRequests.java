package io.ltq.server.sparql;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Parameters;
import io.netty.handler.codec.http.HttpUtil;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the three forms of the query operation in section 2.1 of the SPARQL 1.1 Protocol. */
final class ProtocolRequests {
    private static final String FORM = "application/x-www-form-urlencoded";
    private static final String SPARQL_QUERY = "application/sparql-query";

    private ProtocolRequests() {}

    /** Returns whether {@code call} asks for the SPARQL 1.1 Service Description: a GET without an operation. */
    static boolean isDescriptionRequest(ApiCall call) {
        Parameters parameters = call.parseQueryParameters();
        return call.getRequest().method().equals(HttpMethod.GET)
                && parameters.findValues("query") == null
                && parameters.findValues("update") == null;
    }

    static QueryRequest parseRequest(ApiCall call) {
        if (call.getRequest().method().equals(HttpMethod.GET)) {
            return parseParameters(call.parseQueryParameters());
        }
        CharSequence mimeType = HttpUtil.getMimeType(
                Objects.requireNonNullElse(call.getRequest().getHeader(HttpHeaders.CONTENT_TYPE), ""));
        String mediaType = Objects.toString(mimeType, "").strip().toLowerCase(Locale.ROOT);
        return switch (mediaType) {
            case FORM -> parseParameters(call.parseQueryParameters().append(call.parseFormBody()));
            case SPARQL_QUERY -> buildRequest(call.decodeText(), call.parseQueryParameters());
            case "application/sparql-update" -> throw createUpdateRefusal();
            default ->
                throw new LtqException(
                        ErrorCode.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type must be " + SPARQL_QUERY + " or " + FORM + ", got '" + mediaType + "'");
        };
    }

    private static QueryRequest parseParameters(Parameters parameters) {
        if (parameters.findValues("update") != null) {
            throw createUpdateRefusal();
        }
        return buildRequest(Objects.requireNonNullElse(parameters.findValue("query"), ""), parameters);
    }

    private static QueryRequest buildRequest(String query, Parameters parameters) {
        for (String name : List.of("default-graph-uri", "named-graph-uri")) {
            List<String> graphs = parameters.findValues(name);
            if (graphs != null && !graphs.equals(List.of(""))) {
                throw new LtqException(
                        ErrorCode.UNSUPPORTED_QUERY,
                        name + " is not supported, because traversal determines the dataset; use the seed parameter");
            }
        }
        return QueryRequest.newBuilder(query)
                .setSeeds(parameters.findValues("seed"))
                .setReachability(parseReachability(parameters))
                .setRequired(parameters.findValue("required"))
                .setMaxDocuments(parameters.getNonNegativeInt("maxDocuments", QueryRequest.DEFAULT_MAX_DOCUMENTS))
                .setTimeoutMs(parameters.getNonNegativeInt("timeoutMs", QueryRequest.DEFAULT_TIMEOUT_MS))
                .setFetchTimeoutMs(
                        parameters.getNonNegativeInt("fetchTimeoutMs", QueryRequest.DEFAULT_FETCH_TIMEOUT_MS))
                .setMaxAgeSeconds(parameters.getNonNegativeInt("maxAgeSeconds", QueryRequest.DEFAULT_MAX_AGE_SECONDS))
                .setPreviewRows(0)
                .build();
    }

    private static @Nullable Reachability parseReachability(Parameters parameters) {
        String rule = parameters.findValue("rule");
        String path = parameters.findValue("path");
        List<String> within = parameters.findValues("within");
        if (rule == null && path == null && within == null) {
            return null;
        }
        return new Reachability(
                rule == null ? null : Parameters.parseConstant("rule", rule, Reachability.Rule.values()), path, within);
    }

    private static LtqException createUpdateRefusal() {
        return new LtqException(ErrorCode.UNSUPPORTED_QUERY, "SPARQL Update is not supported; the engine only reads");
    }
}
