package io.ltq.server.auth;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may call the API.
 *
 * @param issuers the values of {@code --issuer} at this node's start; the cluster's policy has the current ones
 * @param audiences a token must name one of these in {@code aud}; empty for the default of {@link #acceptsAudience}
 * @param operators users, as {@code "ISSUER SUBJECT"}, who may call the operator endpoints
 * @param operatorToken a static bearer token for the operator endpoints
 * @param baseUrls the URLs under which clients reach this node, which a DPoP proof must name
 */
public record AuthConfig(
        List<String> issuers,
        List<String> audiences,
        boolean allowAnonymous,
        List<String> operators,
        @Nullable String operatorToken,
        List<String> baseUrls) {
    private static final int MIN_OPERATOR_TOKEN_LENGTH = 16;
    private static final List<String> DEFAULT_AUDIENCES = List.of("ltq", "solid");
    private static final Pattern LOOPBACK_HTTP_URL =
            Pattern.compile("http://(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?(/.*)?");

    public AuthConfig {
        TrustedIssuers.validateValues(issuers);
        for (String url : baseUrls) {
            if (!TrustedIssuers.isBaseUrl(url)) {
                throw new IllegalArgumentException(
                        "--public-url must be an http(s) URL without a query, got '" + url + "'");
            }
        }
        baseUrls =
                baseUrls.stream().flatMap(AuthConfig::listSpellings).distinct().toList();
        for (String operator : operators) {
            if (!operator.contains(" ")) {
                throw new IllegalArgumentException(
                        "--operator must be an issuer URL, a space and a WebID or subject, got '" + operator + "'");
            }
        }
        if (operatorToken != null && operatorToken.length() < MIN_OPERATOR_TOKEN_LENGTH) {
            throw new IllegalArgumentException("the operator token must have at least " + MIN_OPERATOR_TOKEN_LENGTH
                    + " characters, got " + operatorToken.length());
        }
    }

    /** Returns whether a token is meant for this service. By default it is unless it names only other services. */
    boolean acceptsAudience(List<String> tokenAudiences) {
        if (!audiences.isEmpty()) {
            return audiences.stream().anyMatch(tokenAudiences::contains);
        }
        return tokenAudiences.isEmpty() || DEFAULT_AUDIENCES.stream().anyMatch(tokenAudiences::contains);
    }

    /**
     * A listed issuer on plain HTTP at a loopback address serves no user of another machine, so it is a development
     * issuer, whose audiences are arbitrary.
     */
    boolean acceptsAnyAudience(String issuer) {
        return audiences.isEmpty() && LOOPBACK_HTTP_URL.matcher(issuer).matches();
    }

    private static Stream<String> listSpellings(String baseUrl) {
        String url = baseUrl.replaceFirst("/+$", "");
        return Stream.of(url, url.replaceFirst("://(127\\.0\\.0\\.1|\\[::1])(?=:|/|$)", "://localhost"));
    }

    @Override
    public String toString() {
        return "AuthConfig[issuers=" + issuers + "]";
    }
}
