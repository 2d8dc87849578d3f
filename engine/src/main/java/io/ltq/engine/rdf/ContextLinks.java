package io.ltq.engine.rdf;

import java.util.List;
import java.util.stream.Stream;

/**
 * Carries the JSON-LD contexts that a response's Link field names (JSON-LD 1.1, section 6.1) as further lines of its
 * content type. Caches, their keys and the peer protocol thus keep them with the body without knowing of them. No valid
 * field value contains a line break.
 */
public final class ContextLinks {
    public static final String RELATION = "http://www.w3.org/ns/json-ld#context";

    private static final String SEPARATOR = "\n";

    private ContextLinks() {}

    /** Returns {@code contentType} with {@code contextUrls}, which is not empty, instead of any that it had. */
    public static String replaceUrls(String contentType, List<String> contextUrls) {
        return removeUrls(contentType) + SEPARATOR + String.join(SEPARATOR, contextUrls);
    }

    /** Returns the value of the Content-Type field. */
    static String removeUrls(String contentType) {
        return contentType.split(SEPARATOR, 2)[0];
    }

    static List<String> listUrls(String contentType) {
        return Stream.of(contentType.split(SEPARATOR, -1)).skip(1).toList();
    }
}
