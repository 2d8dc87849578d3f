package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Set;

/**
 * Refuses the API calls of pages on origins that the operator has not allowed. A browser sends some of them without a
 * preflight, and although the page cannot read the response, its query would run.
 */
public record CrossOriginGuard(List<String> allowedOrigins) {
    private static final Set<String> OWN_SITES = Set.of("same-origin", "none");

    public void checkCall(RoutingContext routing) {
        if (isAllowed(routing.request())) {
            routing.next();
        } else {
            Problems.sendProblem(
                    routing.request(),
                    new LtqException(
                            ErrorCode.FORBIDDEN,
                            "a page on another origin may call the API only if the node option --cors-origin lists it"));
        }
    }

    private boolean isAllowed(HttpServerRequest request) {
        String origin = request.getHeader(HttpHeaders.ORIGIN);
        if (allowedOrigins.contains("*") || (origin != null && allowedOrigins.contains(origin))) {
            return true;
        }
        String site = request.getHeader("Sec-Fetch-Site");
        if (site != null) {
            return OWN_SITES.contains(site);
        }
        // Browsers omit that header over plain HTTP. A proxy may replace Host, but a foreign page can send JSON or a
        // token only after a preflight.
        String contentType = request.getHeader(HttpHeaders.CONTENT_TYPE);
        return origin == null
                || origin.endsWith("://" + request.getHeader(HttpHeaders.HOST))
                || request.headers().contains(HttpHeaders.AUTHORIZATION)
                || (contentType != null && contentType.startsWith("application/json"));
    }
}
