package io.ltq.server.auth;

import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who may call the API.
 *
 * @param issuers the trusted OpenID issuers; without any, every query is anonymous
 * @param audiences a token must name one of these in {@code aud}; empty for the default of {@link #acceptsAudience}
 * @param operators users, as {@code "ISSUER SUBJECT"}, who may call the operator endpoints
 * @param operatorToken a static bearer token for the operator endpoints
 */
public record AuthConfig(
        List<String> issuers,
        List<String> audiences,
        boolean allowAnonymous,
        List<String> operators,
        @Nullable String operatorToken) {
    private static final int MIN_OPERATOR_TOKEN_LENGTH = 16;
    private static final List<String> DEFAULT_AUDIENCES = List.of("ltq", "solid");
    private static final Pattern LOOPBACK_HTTP_URL =
            Pattern.compile("http://(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?(/.*)?");

    public AuthConfig {
        for (String issuer : issuers) {
            if (!issuer.matches("https?://[^\\s?#]+") || URI.create(issuer).getHost() == null) {
                throw new IllegalArgumentException("--issuer must be an http(s) URL, got '" + issuer + "'");
            }
        }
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

    /**
     * Returns whether a token of {@code issuer} with {@code tokenAudiences} is meant for this service. By default it is
     * unless it names only other services. An issuer on plain HTTP at a loopback address serves no user of another
     * machine, so it is a development issuer, whose audiences are arbitrary.
     */
    boolean acceptsAudience(String issuer, List<String> tokenAudiences) {
        if (!audiences.isEmpty()) {
            return audiences.stream().anyMatch(tokenAudiences::contains);
        }
        return tokenAudiences.isEmpty()
                || DEFAULT_AUDIENCES.stream().anyMatch(tokenAudiences::contains)
                || acceptsAnyAudience(issuer);
    }

    boolean acceptsAnyAudience(String issuer) {
        return audiences.isEmpty() && LOOPBACK_HTTP_URL.matcher(issuer).matches();
    }

    @Override
    public String toString() {
        return "AuthConfig[issuers=" + issuers + "]";
    }
}
