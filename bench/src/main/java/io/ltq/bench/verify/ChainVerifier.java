package io.ltq.bench.verify;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks each query that used a {@code previous} one against the record of that one. A reused entry must repeat an entry
 * of the same user's previous manifest, so by induction it is a response that {@link EntryVerifier} accepted when it was
 * fetched. Threads add queries concurrently; one thread then lists the violations.
 */
public final class ChainVerifier {
    /** {@code entriesByUrl} is null for a query outside the verification sample. */
    private record ChainedQuery(
            String id,
            int viewer,
            TimeRange range,
            boolean retainsDocuments,
            @Nullable String usedPreviousId,
            @Nullable Map<String, ManifestEntry> entriesByUrl) {}

    private final long clockSkewMillis;
    private final Map<String, ChainedQuery> queriesById = new ConcurrentHashMap<>();

    public ChainVerifier(Assumptions assumptions) {
        clockSkewMillis = assumptions.clockSkewMillis();
    }

    public void addQuery(QueryRecord record) {
        QueryRequest request = record.submission().request();
        // The manifests of a reference run would not fit into memory, and no reused entry may come from one.
        Manifest manifest = request.retainDocuments() || request.previous() != null ? record.manifest() : null;
        record.findEvent(QueryEvent.Accepted.class)
                .ifPresent(accepted -> queriesById.put(
                        accepted.id(),
                        new ChainedQuery(
                                accepted.id(),
                                record.submission().viewer(),
                                record.toTimeRange().extendBy(clockSkewMillis, clockSkewMillis),
                                request.retainDocuments(),
                                record.usedPrevious() ? request.previous() : null,
                                manifest == null
                                        ? null
                                        : manifest.documents().stream()
                                                .collect(Collectors.toMap(
                                                        ManifestEntry::url,
                                                        entry -> entry,
                                                        (first, duplicate) -> first)))));
    }

    public List<Violation> listViolations() {
        return queriesById.values().stream()
                .filter(query -> query.usedPreviousId() != null)
                .flatMap(query -> verifyLink(query).stream())
                .toList();
    }

    private List<Violation> verifyLink(ChainedQuery query) {
        ViolationCollector collector = new ViolationCollector(query.id());
        ChainedQuery previous = queriesById.get(query.usedPreviousId());
        if (previous == null) {
            collector.addViolation(
                    Check.REUSE, "previousUsed is true, but no client saw the query " + query.usedPreviousId());
        } else if (previous.viewer() != query.viewer()) {
            collector.addViolation(
                    Check.ISOLATION, "user " + query.viewer() + " used a query of user " + previous.viewer());
        } else if (query.entriesByUrl() != null) {
            query.entriesByUrl().values().stream()
                    .filter(ReuseVerifier::isReused)
                    .forEach(entry -> checkOrigin(entry, previous, collector));
        }
        return collector.getViolations();
    }

    private static void checkOrigin(ManifestEntry entry, ChainedQuery previous, ViolationCollector collector) {
        if (!previous.retainsDocuments()) {
            collector.addViolation(Check.REUSE, "the previous query had no retainDocuments, but served " + entry);
        } else if (previous.entriesByUrl() != null) {
            ManifestEntry origin = previous.entriesByUrl().get(entry.url());
            if (origin == null
                    || !hasSameResponse(entry, origin)
                    || !hasSameFetchTime(entry, origin, previous.range())) {
                collector.addViolation(Check.REUSE, entry + " does not repeat the previous query's " + origin);
            }
        }
    }

    private static boolean hasSameResponse(ManifestEntry entry, ManifestEntry origin) {
        return entry.outcome() == origin.outcome()
                && entry.access() == origin.access()
                && Objects.equals(entry.sha256(), origin.sha256())
                && Objects.equals(entry.location(), origin.location())
                && Objects.equals(entry.httpStatus(), origin.httpStatus());
    }

    /** An outcome other than {@code read} gets its {@code fetchedAt} when it is first reused. */
    private static boolean hasSameFetchTime(ManifestEntry entry, ManifestEntry origin, TimeRange originRange) {
        return origin.fetchedAt() == null
                ? entry.fetchedAt() != null
                        && originRange.contains(Instant.parse(entry.fetchedAt()).toEpochMilli())
                : origin.fetchedAt().equals(entry.fetchedAt());
    }
}
