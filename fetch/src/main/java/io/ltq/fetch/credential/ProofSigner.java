package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.pod.DocumentUrl;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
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

    private static final int ENTRY_OVERHEAD_BYTES = 250;
    private static final Pattern NONCE = Pattern.compile("[!-~]{1,512}");

    /** The escapes that {@link URLEncoder} writes and {@code encodeURIComponent} does not. */
    private static final Pattern NEEDLESS_ESCAPE = Pattern.compile("%(21|27|28|29|7E)");

    private static final ThreadLocal<ProofEncoder> ENCODER = ThreadLocal.withInitial(ProofEncoder::new);

    /** What {@code origin} expects in the proofs of the signer {@code signerId}. */
    private record Audience(long signerId, String origin) {}

    private record Expectation(@Nullable String nonce, boolean encodesSegments) {
        static final Expectation NONE = new Expectation(null, false);
    }

    /** One table for all signers bounds their total. A forgotten entry costs one more request. */
    private static final Cache<Audience, Expectation> EXPECTATIONS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .<Audience, Expectation>weigher((audience, expectation) -> ENTRY_OVERHEAD_BYTES
                    + audience.origin().length()
                    + (expectation.nonce() == null ? 0 : expectation.nonce().length()))
            .executor(Runnable::run)
            .build();

    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final ProofKey key;
    private volatile boolean hasExpectations;

    ProofSigner(ProofKey key) {
        this.key = key;
    }

    boolean isCheap() {
        return key.isCheap();
    }

    /** Returns a new proof; {@code tokenHash} is null in a request for a token. */
    HeaderField createProof(String method, DocumentUrl url, @Nullable String tokenHash) {
        Expectation expectation = requireNonNullElse(
                hasExpectations ? EXPECTATIONS.getIfPresent(new Audience(id, url.getOrigin())) : null,
                Expectation.NONE);
        String claimedUrl = expectation.encodesSegments() ? encodeSegments(url) : url.getTextWithoutQuery();
        return new HeaderField(
                HeaderField.Name.DPOP,
                ENCODER.get().encodeProof(key, method, claimedUrl, tokenHash, expectation.nonce()));
    }

    /** Stores {@code nonce} for the origin of {@code url} and returns whether it is usable. */
    boolean storeNonce(DocumentUrl url, @Nullable String nonce) {
        if (nonce == null || !NONCE.matcher(nonce).matches()) {
            return false;
        }
        updateExpectation(url, known -> new Expectation(nonce, known.encodesSegments()));
        return true;
    }

    /** Selects the spelling that {@code rejectedProof} did not have. Returns false if {@code url} has only one. */
    boolean switchSpelling(DocumentUrl url, HeaderField rejectedProof) {
        String encodedUrl = encodeSegments(url);
        if (encodedUrl.equals(url.getTextWithoutQuery())) {
            return false;
        }
        boolean wasEncoded = encodedUrl.equals(ProofEncoder.decodeUrl(rejectedProof.getValue()));
        updateExpectation(url, known -> new Expectation(known.nonce(), !wasEncoded));
        return true;
    }

    private void updateExpectation(DocumentUrl url, UnaryOperator<Expectation> change) {
        hasExpectations = true;
        EXPECTATIONS
                .asMap()
                .compute(
                        new Audience(id, url.getOrigin()),
                        (audience, known) -> change.apply(requireNonNullElse(known, Expectation.NONE)));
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
