package io.ltq.fetch.pod;

import static java.util.Objects.requireNonNullElse;

import io.ltq.engine.rdf.ResponseLinks;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the targets of a Link field (RFC 8288), as references that are not yet resolved. A link with an {@code anchor} may describe another resource, and is ignored. */
public final class LinkField {
    private static final Pattern LINK = Pattern.compile("<([^<>]*+)>([^<]*+)");
    private static final Pattern RELATION = compileParameter("rel");
    private static final Pattern MEDIA_TYPE = compileParameter("type");
    private static final Pattern ANCHOR = compileParameter("anchor");

    private LinkField() {}

    /** Returns the first {@code alternate} of {@code mediaType}. */
    public static Optional<String> findAlternate(String field, String mediaType) {
        return streamLinks(field, "alternate")
                .filter(link -> hasValue(link, MEDIA_TYPE, mediaType))
                .map(link -> link.group(1))
                .findFirst();
    }

    /** Returns the first {@code next} link. A {@code next memento} is another version (RFC 7089), and no page. */
    public static Optional<String> findNextPage(String field) {
        // Solid servers send this field with every document, so the usual case runs no regular expression.
        if (!field.contains("ext") && !field.contains("EXT")) {
            return Optional.empty();
        }
        return streamLinks(field, ResponseLinks.NEXT)
                .filter(link -> !hasValue(link, RELATION, "memento"))
                .map(link -> link.group(1))
                .findFirst();
    }

    public static List<String> listTargets(String field, String relation) {
        return streamLinks(field, relation).map(link -> link.group(1)).toList();
    }

    private static Stream<MatchResult> streamLinks(String field, String relation) {
        return LINK.matcher(field)
                .results()
                .filter(link -> hasValue(link, RELATION, relation)
                        && !ANCHOR.matcher(link.group(2)).find());
    }

    private static boolean hasValue(MatchResult link, Pattern parameter, String value) {
        Matcher matcher = parameter.matcher(link.group(2));
        return matcher.find()
                && Stream.of(requireNonNullElse(matcher.group(1), matcher.group(2))
                                .split("[ ;]"))
                        .anyMatch(value::equalsIgnoreCase);
    }

    private static Pattern compileParameter(String name) {
        return Pattern.compile(";\\s*+" + name + "\\s*+=\\s*+(?:\"([^\"]*+)\"|([^\\s;,]++))", Pattern.CASE_INSENSITIVE);
    }
}
