package io.ltq.bench.verify;

import io.ltq.api.ManifestEntry;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What pods serve to the user of one query. */
public interface DocumentSource {
    /** A response body after content decoding, with the JSON-LD context and the next page that its Link field names. */
    record Body(
            String contentType,
            byte[] bytes,
            @Nullable String contextUrl,
            @Nullable String nextPageUrl) {
        public Body(String contentType, byte[] bytes) {
            this(contentType, bytes, null, null);
        }
    }

    /**
     * Returns every body that the user could have obtained for a {@code read} entry, the most likely first. The
     * verifier takes the one with the entry's hash, and reports a violation of isolation if there is none.
     */
    Stream<Body> findBodies(ManifestEntry entry);

    /** Returns the remote JSON-LD context at {@code url}, or null if there is none. */
    default byte @Nullable [] findJsonLdContext(String url) {
        return null;
    }
}
