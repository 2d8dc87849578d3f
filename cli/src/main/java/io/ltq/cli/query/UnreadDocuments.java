package io.ltq.cli.query;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says why the documents that would explain a missing answer were not read. Its text comes from pods. */
final class UnreadDocuments {
    private static final int MAX_LISTED_DOCUMENTS = 3;

    private UnreadDocuments() {}

    /** Returns a line per unread seed and, if a pattern matched nothing, a few for other unusable documents. */
    static List<String> listCauses(QueryEvent.End end, Supplier<Manifest> manifest) {
        boolean listsOthers = !end.unmatchedPatterns().isEmpty()
                && (end.counts().getOrDefault(Outcome.NOT_RDF, 0) > 0
                        || end.reasons().containsKey(Reason.PARSE_ERROR));
        if (end.unreadSeeds().isEmpty() && !listsOthers) {
            return List.of();
        }
        List<ManifestEntry> entries = manifest.get().documents();
        Map<String, ManifestEntry> entriesByUrl =
                entries.stream().collect(Collectors.toMap(ManifestEntry::url, Function.identity()));
        List<String> lines = new ArrayList<>();
        for (String seed : end.unreadSeeds()) {
            ManifestEntry entry = Objects.requireNonNull(entriesByUrl.get(seed.split("#", 2)[0]));
            while (entry.outcome() == Outcome.REDIRECTED) {
                entry = Objects.requireNonNull(entriesByUrl.get(entry.location()));
            }
            lines.add("The seed " + seed + " was not read: " + describeCause(entry));
        }
        entries.stream()
                .filter(entry -> listsOthers && entry.discoveredFrom() != null)
                .filter(entry -> entry.outcome() == Outcome.NOT_RDF || entry.reason() == Reason.PARSE_ERROR)
                .limit(MAX_LISTED_DOCUMENTS)
                .forEach(entry -> lines.add(entry.url() + " was not read: " + describeCause(entry)));
        return lines;
    }

    private static String describeCause(ManifestEntry entry) {
        if (entry.outcome() == Outcome.NOT_RDF) {
            String mediaType = Objects.requireNonNullElse(entry.contentType(), "");
            return mediaType.isEmpty()
                    ? "its response has no media type"
                    : "its media type " + mediaType + " is no RDF syntax";
        }
        return Stream.of(
                        entry.reason() == null
                                ? entry.outcome().getWireName()
                                : entry.reason().getWireName(),
                        entry.httpStatus() == null ? null : "HTTP " + entry.httpStatus(),
                        entry.detail())
                .filter(Objects::nonNull)
                .collect(Collectors.joining(", "));
    }
}
