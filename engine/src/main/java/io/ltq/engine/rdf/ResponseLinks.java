package io.ltq.engine.rdf;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the links of a response's Link field that affect its triples as further lines of its content type, each a relation
 * and a URL. Caches, their keys and the peer protocol thus keep them with the body without knowing of them. No valid field
 * value contains a line break.
 */
public final class ResponseLinks {
    /** The relation of a JSON-LD context (JSON-LD 1.1, section 6.1). */
    public static final String CONTEXT = "http://www.w3.org/ns/json-ld#context";

    /** The relation of a document's next page (Linked Data Platform Paging 1.0). */
    public static final String NEXT = "next";

    private static final String SEPARATOR = "\n";

    private ResponseLinks() {}

    /** Returns {@code contentType} with {@code urls} instead of the targets that it had for {@code relation}. */
    public static String replaceTargets(String contentType, String relation, List<String> urls) {
        String prefix = relation + " ";
        return removeLinks(contentType)
                + Stream.concat(
                                streamLinks(contentType).filter(link -> !link.startsWith(prefix)),
                                urls.stream().map(url -> prefix + url))
                        .map(link -> SEPARATOR + link)
                        .collect(Collectors.joining());
    }

    /** Returns the URL of the next page, or null. */
    public static @Nullable String findNextPage(String contentType) {
        List<String> urls = contentType.contains(SEPARATOR) ? listTargets(contentType, NEXT) : List.of();
        return urls.isEmpty() ? null : urls.get(0);
    }

    /** Returns the value of the Content-Type field. */
    static String removeLinks(String contentType) {
        return contentType.split(SEPARATOR, 2)[0];
    }

    static List<String> listTargets(String contentType, String relation) {
        String prefix = relation + " ";
        return streamLinks(contentType)
                .filter(link -> link.startsWith(prefix))
                .map(link -> link.substring(prefix.length()))
                .toList();
    }

    private static Stream<String> streamLinks(String contentType) {
        return Stream.of(contentType.split(SEPARATOR, -1)).skip(1);
    }
}
