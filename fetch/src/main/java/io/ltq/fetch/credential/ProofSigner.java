package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.pod.DocumentUrl;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates DPoP proofs (RFC 9449) with one key, and remembers what each server expects in them: its latest nonce, and
 * its spelling of {@code htu}. Thread-safe.
 *
 * <p>Most servers compare {@code htu} with the URL as requested. Community Solid Server compares it with the URL after
 * {@code encodeURIComponent} on each path segment, and does not say so in its 401.
 */
final class ProofSigner {
    static final String NONCE_ERROR = "use_dpop_nonce";

    private static final int MAX_ORIGIN_COUNT = 4096;
    private static final Pattern NONCE = Pattern.compile("[!-~]{1,512}");

    /** The escapes that {@link URLEncoder} writes and {@code encodeURIComponent} does not. */
    private static final Pattern NEEDLESS_ESCAPE = Pattern.compile("%(21|27|28|29|7E)");

    private static final ThreadLocal<ProofEncoder> ENCODER = ThreadLocal.withInitial(ProofEncoder::new);

    private final ProofKey key;
    private final Map<String, String> noncesByOrigin = new ConcurrentHashMap<>();
    private final Set<String> encodingOrigins = ConcurrentHashMap.newKeySet();

    ProofSigner(ProofKey key) {
        this.key = key;
    }

    boolean isCheap() {
        return key.isCheap();
    }

    /** Returns a new proof; {@code tokenHash} is null in a request for a token. */
    HeaderField createProof(String method, DocumentUrl url, @Nullable String tokenHash) {
        String nonce = noncesByOrigin.isEmpty() ? null : noncesByOrigin.get(url.getOrigin());
        String claimedUrl = !encodingOrigins.isEmpty() && encodingOrigins.contains(url.getOrigin())
                ? encodeSegments(url)
                : url.getTextWithoutQuery();
        return new HeaderField(
                HeaderField.Name.DPOP, ENCODER.get().encodeProof(key, method, claimedUrl, tokenHash, nonce));
    }

    /** Stores {@code nonce} for the origin of {@code url} and returns whether it is usable. */
    boolean storeNonce(DocumentUrl url, @Nullable String nonce) {
        if (nonce == null || !NONCE.matcher(nonce).matches()) {
            return false;
        }
        limitSize(noncesByOrigin.keySet());
        noncesByOrigin.put(url.getOrigin(), nonce);
        return true;
    }

    /** Selects the spelling that {@code rejectedProof} did not have. Returns false if {@code url} has only one. */
    boolean switchSpelling(DocumentUrl url, HeaderField rejectedProof) {
        String encodedUrl = encodeSegments(url);
        if (encodedUrl.equals(url.getTextWithoutQuery())) {
            return false;
        }
        if (encodedUrl.equals(ProofEncoder.decodeUrl(rejectedProof.getValue()))) {
            encodingOrigins.remove(url.getOrigin());
        } else {
            limitSize(encodingOrigins);
            encodingOrigins.add(url.getOrigin());
        }
        return true;
    }

    /** A forgotten origin costs one more request. */
    private static void limitSize(Set<String> origins) {
        if (origins.size() >= MAX_ORIGIN_COUNT) {
            origins.clear();
        }
    }

    private static String encodeSegments(DocumentUrl url) {
        String text = url.getTextWithoutQuery();
        try {
            return Arrays.stream(text.substring(url.pathStart()).split("/", -1))
                    .map(ProofSigner::encodeSegment)
                    .collect(Collectors.joining("/", url.getOrigin(), ""));
        } catch (IllegalArgumentException malformedEscape) {
            return text;
        }
    }

    private static String encodeSegment(String segment) {
        String encoded = URLEncoder.encode(URLDecoder.decode(segment.replace("+", "%2B"), UTF_8), UTF_8);
        return NEEDLESS_ESCAPE
                .matcher(encoded.replace("+", "%20"))
                .replaceAll(escape -> URLDecoder.decode(escape.group(), UTF_8));
    }
}
