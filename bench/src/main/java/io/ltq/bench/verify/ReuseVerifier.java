package io.ltq.bench.verify;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.bench.record.QueryRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks what one query's own record shows about {@code previous}, {@code changed} and {@code settled}. */
final class ReuseVerifier {
    private ReuseVerifier() {}

    static boolean isReused(ManifestEntry entry) {
        return Boolean.TRUE.equals(entry.reused());
    }

    /** Returns the URLs in {@code changed}, without fragments, and those to which they redirect. */
    static Set<String> collectChangedUrls(QueryRequest request, Manifest manifest) {
        Map<String, String> locationsByUrl = new HashMap<>();
        for (ManifestEntry entry : manifest.documents()) {
            if (entry.location() != null) {
                locationsByUrl.put(entry.url(), entry.location());
            }
        }
        Set<String> urls = new HashSet<>();
        for (String changedUrl : request.changed()) {
            String url = changedUrl;
            while (url != null && urls.add(removeFragment(url))) {
                url = locationsByUrl.get(removeFragment(url));
            }
        }
        return urls;
    }

    static String removeFragment(String url) {
        return url.replaceFirst("#.*", "");
    }

    static void verifyEvents(QueryRecord record, QueryEvent.Accepted accepted, ViolationCollector collector) {
        QueryRequest request = record.submission().request();
        collector.requireEqual(
                Check.REUSE,
                "the presence of previousUsed",
                accepted.previousUsed() != null,
                request.previous() != null);
        long settledCount = record.listEvents().stream()
                .filter(QueryEvent.Settled.class::isInstance)
                .count();
        long resumeCount = record.attempts().stream()
                .filter(QueryRecord.Attempt::afterAcceptance)
                .count();
        // The benchmark also runs against releases without the event, which refuse these fields.
        boolean requiresEvent = record.findEvent(QueryEvent.End.class).isPresent()
                && (request.retainDocuments() || request.previous() != null || request.settleMs() != null);
        if (settledCount > 1 + resumeCount || (requiresEvent && settledCount == 0)) {
            collector.addViolation(
                    Check.LABEL,
                    "the stream has " + settledCount + " settled events after " + resumeCount + " resumes");
        }
    }

    static void verifyEntries(QueryRecord record, Manifest manifest, ViolationCollector collector) {
        Set<String> changedUrls = collectChangedUrls(record.submission().request(), manifest);
        int reusedCount = 0;
        for (ManifestEntry entry : manifest.documents()) {
            if (!isReused(entry)) {
                continue;
            }
            reusedCount++;
            if (!record.usedPrevious()) {
                collector.addViolation(Check.REUSE, "no previous query was used, but one served " + entry);
            } else if (changedUrls.contains(entry.url())) {
                collector.addViolation(Check.REUSE, "a changed document was reused in " + entry);
            } else if (entry.fetchedAt() == null
                    || entry.reason() != null
                    || entry.outcome() == Outcome.FAILED
                    || entry.outcome() == Outcome.SKIPPED) {
                collector.addViolation(Check.REUSE, "a reused entry must have fetchedAt and no reason, got " + entry);
            }
        }
        QueryEvent.End end = record.findEvent(QueryEvent.End.class).orElse(null);
        if (end != null) {
            collector.requireEqual(
                    Check.LABEL, "end.counts.reused", Objects.requireNonNullElse(end.reusedCount(), 0), reusedCount);
        }
    }
}
