package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses the API calls of pages on origins that the operator has not allowed. A browser sends some of them without a
 * preflight, and although the page cannot read the response, its query would run.
 */
public record CrossOriginGuard(List<String> allowedOrigins) {
    private static final Set<String> OWN_SITES = Set.of("same-origin", "none");

    /** A browser adds the Basic credentials of a proxy to the requests of any page. */
    private static final Pattern TOKEN_SCHEME = Pattern.compile("(Bearer|DPoP) ", Pattern.CASE_INSENSITIVE);

    /** Clients such as PowerShell also begin their User-Agent with Mozilla, but name no rendering engine. */
    private static final Pattern BROWSER_ENGINE = Pattern.compile(" (AppleWebKit|Gecko|Trident)/");

    private static final Pattern ORIGIN_PREFIX = Pattern.compile("https?://[^/]+");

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
        String contentType = getHeaderOrEmpty(request, HttpHeaders.CONTENT_TYPE);
        if (contentType.startsWith("application/json")
                || TOKEN_SCHEME
                        .matcher(getHeaderOrEmpty(request, HttpHeaders.AUTHORIZATION))
                        .lookingAt()) {
            return true;
        }
        if (origin != null) {
            return isOwnOrigin(request, origin);
        }
        // The GET of an image, a frame or a no-cors fetch has no Origin. Its page can omit Referer and choose Accept,
        // but
        // can neither name another page as the referrer nor change User-Agent.
        if (!BROWSER_ENGINE
                .matcher(getHeaderOrEmpty(request, HttpHeaders.USER_AGENT))
                .find()) {
            return true;
        }
        Matcher referrer = ORIGIN_PREFIX.matcher(getHeaderOrEmpty(request, HttpHeaders.REFERER));
        return referrer.lookingAt()
                && (allowedOrigins.contains(referrer.group()) || isOwnOrigin(request, referrer.group()));
    }

    private static boolean isOwnOrigin(HttpServerRequest request, String origin) {
        return origin.endsWith("://" + request.getHeader(HttpHeaders.HOST));
    }

    private static String getHeaderOrEmpty(HttpServerRequest request, CharSequence name) {
        return Objects.requireNonNullElse(request.getHeader(name), "");
    }
}
