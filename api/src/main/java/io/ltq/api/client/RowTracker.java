package io.ltq.api.client;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the successive answers of one query. Confined to the reader of its watch.
 *
 * <p>Invariant: a vanished row is unconfirmed until it returns or is removed.
 */
final class RowTracker {
    /** See {@link WatchUpdate}. */
    record Changes(
            List<Map<String, RdfTerm>> addedRows,
            List<Map<String, RdfTerm>> removedRows,
            List<Map<String, RdfTerm>> unconfirmedRows) {}

    /** {@code sourceUrls} are the documents of the row's IRIs and their ancestors; null if its manifest had expired. */
    private record TrackedRow(
            Map<String, RdfTerm> row, @Nullable Set<String> sourceUrls) {
        boolean dependsOnAny(Set<String> documentUrls) {
            return sourceUrls == null ? !documentUrls.isEmpty() : !Collections.disjoint(documentUrls, sourceUrls);
        }
    }

    private List<TrackedRow> current;
    private List<TrackedRow> unconfirmed = List.of();

    RowTracker(List<Map<String, RdfTerm>> rows, @Nullable List<ManifestEntry> documents) {
        current = trackRows(rows, documents);
    }

    /** Returns false if {@link #applyAnswer} can report no change for {@code rows}, whatever the manifest. */
    boolean needsManifest(List<Map<String, RdfTerm>> rows) {
        return !unconfirmed.isEmpty()
                || rows.size() != current.size()
                || !subtractRows(trackRows(rows, null), current).isEmpty();
    }

    /** Returns null if no row was added, removed or newly unconfirmed. */
    @Nullable
    Changes applyAnswer(List<Map<String, RdfTerm>> rows, List<ManifestEntry> documents) {
        List<TrackedRow> next = trackRows(rows, documents);
        List<TrackedRow> added = subtractRows(next, current);
        List<TrackedRow> vanished = subtractRows(current, next);
        Set<String> unreadUrls = documents.stream()
                .filter(RowTracker::isUnread)
                .map(ManifestEntry::url)
                .collect(Collectors.toSet());
        List<TrackedRow> missing = Stream.concat(subtractRows(unconfirmed, added).stream(), vanished.stream())
                .toList();
        List<TrackedRow> removed =
                missing.stream().filter(row -> !row.dependsOnAny(unreadUrls)).toList();
        current = next;
        unconfirmed =
                missing.stream().filter(row -> row.dependsOnAny(unreadUrls)).toList();
        return added.isEmpty() && vanished.isEmpty() && removed.isEmpty()
                ? null
                : new Changes(listRows(added), listRows(removed), listRows(unconfirmed));
    }

    /** Returns whether {@code entry} makes an answer partial. */
    private static boolean isUnread(ManifestEntry entry) {
        return !Boolean.TRUE.equals(entry.speculative())
                && (entry.outcome() == Outcome.FAILED
                        || entry.outcome() == Outcome.SKIPPED
                        || entry.reason() == Reason.ANONYMOUS_COPY);
    }

    private static List<TrackedRow> trackRows(
            List<Map<String, RdfTerm>> rows, @Nullable List<ManifestEntry> documents) {
        if (documents == null) {
            return rows.stream().map(row -> new TrackedRow(row, null)).toList();
        }
        Map<String, ManifestEntry> entriesByUrl = new HashMap<>();
        documents.forEach(entry -> entriesByUrl.put(entry.url(), entry));
        return rows.stream()
                .map(row -> new TrackedRow(row, listSourceUrls(row, entriesByUrl)))
                .toList();
    }

    private static Set<String> listSourceUrls(Map<String, RdfTerm> row, Map<String, ManifestEntry> entriesByUrl) {
        Queue<String> pendingUrls = new ArrayDeque<>();
        row.values().stream()
                .filter(term -> term.type().equals(RdfTerm.IRI))
                .forEach(term -> pendingUrls.add(term.value()));
        Set<String> urls = new HashSet<>();
        while (!pendingUrls.isEmpty()) {
            String url = pendingUrls.remove().split("#", 2)[0];
            ManifestEntry entry = urls.add(url) ? entriesByUrl.get(url) : null;
            if (entry != null) {
                Stream.ofNullable(entry.discoveredFrom()).forEach(pendingUrls::add);
                Stream.ofNullable(entry.location()).forEach(pendingUrls::add);
            }
        }
        return urls;
    }

    /** Returns the multiset difference, in the order of {@code minuend}. */
    private static List<TrackedRow> subtractRows(List<TrackedRow> minuend, List<TrackedRow> subtrahend) {
        Map<Map<String, RdfTerm>, Integer> countsByRow = new HashMap<>();
        subtrahend.forEach(tracked -> countsByRow.merge(tracked.row(), 1, Integer::sum));
        List<TrackedRow> difference = new ArrayList<>();
        for (TrackedRow tracked : minuend) {
            if (countsByRow.merge(tracked.row(), -1, Integer::sum) < 0) {
                difference.add(tracked);
            }
        }
        return difference;
    }

    private static List<Map<String, RdfTerm>> listRows(List<TrackedRow> rows) {
        return rows.stream().map(TrackedRow::row).toList();
    }
}
