package io.ltq.server.http;

import io.ltq.engine.execution.QueryHandle;
import io.vertx.core.http.HttpServerRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A valid {@code traceparent} header of W3C Trace Context. */
public record TraceParent(String value, String traceId) {
    public static final String HEADER = "traceparent";

    private static final Logger LOG = LoggerFactory.getLogger(TraceParent.class);

    /** Only a version above 00 may append fields. Neither id may be zero. */
    private static final Pattern SYNTAX = Pattern.compile(
            "(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})([0-9a-f]{32})-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-[!-~]{0,200})?");

    /** Logs that {@code call}, if it has a trace, has started or resumed {@code query}. */
    public static void logQuery(ApiCall call, QueryHandle query) {
        TraceParent parent = findHeader(call.getRequest());
        if (parent != null) {
            LOG.atInfo()
                    .addKeyValue("query_id", query.getIdPrefix())
                    .addKeyValue("trace_id", parent.traceId())
                    .log("Query traced");
        }
    }

    /** Returns the value of the valid header of {@code call}, or null. */
    public static @Nullable String findValue(ApiCall call) {
        TraceParent parent = findHeader(call.getRequest());
        return parent == null ? null : parent.value();
    }

    /** Returns null unless {@code request} has a valid header, since the standard says to ignore an invalid one. */
    public static @Nullable TraceParent findHeader(HttpServerRequest request) {
        String value = request.getHeader(HEADER);
        Matcher matcher = value == null ? null : SYNTAX.matcher(value);
        return matcher != null && matcher.matches() ? new TraceParent(matcher.group(), matcher.group(1)) : null;
    }
}
