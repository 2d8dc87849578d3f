package io.ltq.server.auth;

import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The issuers of one version of the cluster's policy. Immutable. */
public final class TrustedIssuers {
    /** Stands for every issuer, but each only for the WebIDs whose profiles name it. */
    private static final String ANY_ISSUER = "*";

    private static final Pattern BASE_URL = Pattern.compile("https?://[^\\s?#]+");

    private final List<String> values;
    private final Set<String> listedIssuers;

    /**
     * Checks the values of {@code --issuer}.
     *
     * @throws IllegalArgumentException if one is invalid
     */
    public static void validateValues(List<String> values) {
        for (String value : values) {
            if (value == null
                    || (!value.equals(ANY_ISSUER)
                            && (!isBaseUrl(value) || URI.create(value).getHost() == null))) {
                throw new IllegalArgumentException("--issuer must be an http(s) URL or *, got '" + value + "'");
            }
        }
    }

    TrustedIssuers(List<String> values) {
        this.values = values;
        listedIssuers = values.stream()
                .filter(value -> !value.equals(ANY_ISSUER))
                .map(TrustedIssuers::normalizeIssuer)
                .collect(Collectors.toUnmodifiableSet());
    }

    static boolean isBaseUrl(String text) {
        return BASE_URL.matcher(text).matches();
    }

    static String normalizeIssuer(String issuer) {
        return issuer.endsWith("/") ? issuer.substring(0, issuer.length() - 1) : issuer;
    }

    /** Returns the name of a user. An issuer URL contains no space, so different pairs have different names. */
    static String formatUser(String issuer, String subject) {
        return normalizeIssuer(issuer) + " " + subject;
    }

    List<String> getValues() {
        return values;
    }

    Set<String> getListedIssuers() {
        return listedIssuers;
    }

    boolean isListed(String normalizedIssuer) {
        return listedIssuers.contains(normalizedIssuer);
    }

    boolean trustsWebIds() {
        return values.contains(ANY_ISSUER);
    }
}
