package io.ltq.bench.verify;

import io.ltq.api.Access;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.bench.oracle.DocumentGraphs;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.riot.RiotException;
import org.jspecify.annotations.Nullable;

/** Compares the manifest entries of one query with what simulated pods would have answered its user at that time. */
final class EntryVerifier implements DocumentSource {
    /** How long the engine may skip a pod that it saw failing. */
    private static final int POD_UNAVAILABLE_MILLIS = 5_000;
    /** The most network delay that the engine excludes from a fetch timeout. */
    private static final int MAX_TRANSIT_MILLIS = 15_000;

    private static final Pattern MAX_AGE = Pattern.compile("max-age=(\\d+)");

    private final PodContent content;
    private final int viewer;
    private final QueryRequest request;
    private final long clockSkewMillis;
    private final boolean hasUniformOrigins;
    private final TimeRange queryRange;
    private final Manifest manifest;
    private final Set<String> changedUrls;

    /** Zero unless the query used a previous one. */
    private final long reuseMillis;

    EntryVerifier(PodContent content, QueryRecord record, Manifest manifest, Assumptions assumptions) {
        this.content = content;
        this.viewer = record.submission().viewer();
        this.request = record.submission().request();
        this.clockSkewMillis = assumptions.clockSkewMillis();
        this.hasUniformOrigins = assumptions.hasUniformOrigins();
        this.queryRange = record.toTimeRange().extendBy(clockSkewMillis, clockSkewMillis);
        this.manifest = manifest;
        this.changedUrls = ReuseVerifier.collectChangedUrls(request, manifest);
        this.reuseMillis = record.usedPrevious() ? request.reuseSeconds() * 1_000L : 0;
    }

    void verifyEntries(ViolationCollector collector) {
        long fetchedCount = manifest.documents().stream()
                .filter(entry -> entry.outcome() != Outcome.SKIPPED)
                .count();
        if (fetchedCount > request.maxDocuments()) {
            collector.addViolation(
                    Check.OUTCOME, fetchedCount + " entries exceed maxDocuments " + request.maxDocuments());
        }
        manifest.documents().stream().filter(AnswerVerifier::hasRequiredFields).forEach(entry -> {
            if (!isOutcomePossible(entry, manifest.documents().size())) {
                collector.addViolation(Check.OUTCOME, "the pods gave no cause for " + entry);
            } else if (entry.outcome() == Outcome.FAILED
                    && (entry.detail() == null || entry.detail().isBlank())) {
                collector.addViolation(Check.LABEL, "the failure has no detail in " + entry);
            } else if (entry.outcome() == Outcome.READ) {
                checkFreshness(entry, collector);
                checkSharing(entry, collector);
            } else if (ReuseVerifier.isReused(entry) && entry.fetchedAt() != null) {
                checkFreshness(entry, collector);
            }
        });
    }

    private void checkFreshness(ManifestEntry entry, ViolationCollector collector) {
        if (!isFresh(entry)) {
            collector.addViolation(
                    Check.FRESHNESS,
                    entry + " cannot serve a query from " + Instant.ofEpochMilli(queryRange.startEpochMillis()) + " to "
                            + Instant.ofEpochMilli(queryRange.endEpochMillis()));
        }
    }

    /**
     * Simulated pods send {@code Vary: Authorization}, and {@code WAC-Allow} with public read on every anonymous 200,
     * which is never {@code private} or {@code no-store}. So it serves a signed-in user exactly if its origin is declared.
     */
    private void checkSharing(ManifestEntry entry, ViolationCollector collector) {
        boolean isCopy = entry.access() == Access.ANONYMOUS && viewer != PodContent.ANONYMOUS && !hasUniformOrigins;
        if (isCopy != (entry.reason() == Reason.ANONYMOUS_COPY)) {
            collector.addViolation(
                    Check.SHARING,
                    isCopy
                            ? "an anonymous response served user " + viewer + " without anonymous_copy in " + entry
                            : "the response may serve user " + viewer + ", but is an anonymous_copy in " + entry);
        }
    }

    @Override
    public Stream<Body> findBodies(ManifestEntry entry) {
        if (!AnswerVerifier.hasRequiredFields(entry)) {
            return Stream.empty();
        }
        long document = content.resolveUrl(entry.url());
        TimeRange arrivalRange = getArrivalRange(entry);
        return Stream.of(
                        LongStream.of(parseFetchedAt(entry)),
                        arrivalRange.sampleInstants(),
                        content.streamIrregularEditTimes(document).filter(arrivalRange::contains))
                .flatMapToLong(instants -> instants)
                .mapToObj(instant -> content.getResponse(document, getRequester(entry), instant))
                .filter(response -> response.getStatus() == 200)
                .map(response -> new Body(response.getContentType(), response.copyBody()));
    }

    @Override
    public byte @Nullable [] findJsonLdContext(String url) {
        Response response = getInitialResponse(content.resolveUrl(url));
        return response.getStatus() == 200 ? response.copyBody() : null;
    }

    /** Returns the user as whom the document of a {@code read} entry was requested. */
    int getRequester(ManifestEntry entry) {
        return entry.access() == Access.ANONYMOUS ? PodContent.ANONYMOUS : viewer;
    }

    /** Returns when the request behind a {@code read} entry can have reached its pod. */
    TimeRange getArrivalRange(ManifestEntry entry) {
        long fetchedAt = parseFetchedAt(entry);
        long latestMillis = Math.min(
                fetchedAt + request.fetchTimeoutMs() + MAX_TRANSIT_MILLIS,
                queryRange.endEpochMillis() - clockSkewMillis);
        return new TimeRange(fetchedAt, Math.max(fetchedAt, latestMillis)).extendBy(clockSkewMillis, clockSkewMillis);
    }

    /** Returns when the request for the last full transfer of a {@code read} entry's body can have reached its pod. */
    TimeRange getTransferRange(ManifestEntry entry) {
        // A transfer ends after the document's delay, and revalidation keeps its body for maxAgeSeconds from then.
        long maxAgeMillis = request.maxAgeSeconds() == 0 || changedUrls.contains(entry.url())
                ? 0
                : request.maxAgeSeconds() * 1_000L + content.getDelayMillis(content.resolveUrl(entry.url()));
        return getArrivalRange(entry).extendBy(maxAgeMillis, 0);
    }

    private boolean isOutcomePossible(ManifestEntry entry, int entryCount) {
        long document = content.resolveUrl(entry.url());
        if (document == PodContent.NO_DOCUMENT) {
            return entry.outcome() == Outcome.SKIPPED || entry.outcome() == Outcome.ABSENT;
        }
        IntPredicate isListedStatus = status -> Objects.equals(status, entry.httpStatus());
        return switch (entry.outcome()) {
            case READ -> getArrivalRange(entry).sampleInstants().anyMatch(instant -> isWorking(document, instant));
            case REDIRECTED -> Objects.equals(getInitialResponse(document).getLocation(), entry.location());
            case DENIED ->
                hadStatus(document, viewer, getResponseRange(entry), isListedStatus.and(EntryVerifier::isDenial));
            case ABSENT ->
                hadStatus(
                        document,
                        viewer,
                        getResponseRange(entry),
                        isListedStatus.and(status -> status == 404 || status == 410));
            case NOT_RDF -> isUnparsable(entry.url(), document);
            case FAILED, SKIPPED -> isReasonPossible(entry, document, entryCount);
        };
    }

    private boolean isReasonPossible(ManifestEntry entry, long document, int entryCount) {
        return switch (Objects.requireNonNull(entry.reason())) {
            case TIMEOUT ->
                content.getDelayMillis(document) >= request.fetchTimeoutMs() || hasFailed(document, queryRange);
            case UNREACHABLE -> hasFailed(document, queryRange);
            case POD_UNAVAILABLE ->
                hasFailed(document, queryRange.extendBy(getSkipMillis(entry) + request.fetchTimeoutMs(), 0));
            case HTTP_ERROR -> hadStatus(document, viewer, queryRange, status -> status >= 500);
            case CREDENTIAL_REJECTED -> hadStatus(document, viewer, queryRange, status -> status == 401);
            case CREDENTIAL_WITHHELD ->
                hadStatus(document, PodContent.ANONYMOUS, queryRange, status -> isDenial(status) || status == 404);
            case TOO_MANY_REDIRECTS -> getInitialResponse(document).getLocation() != null;
            case PARSE_ERROR -> isUnparsable(entry.url(), document);
            case MAX_DOCUMENTS -> entryCount > request.maxDocuments();
            case DEADLINE -> queryRange.toMillis() >= request.timeoutMs();
            // Every simulated document must be fetchable, the hub's too.
            case TOO_LARGE, BLOCKED_ADDRESS -> false;
            // Only a document that was read has this reason.
            case ANONYMOUS_COPY -> false;
            // These depend on other queries or on the client; they count against coverage instead.
            case POD_RATE_LIMIT, CANCELLED -> true;
            // AnswerVerifier compares this reason with the rows.
            case LIMIT_REACHED -> true;
        };
    }

    /** Returns when the response behind an entry other than {@code read} can have been sent. */
    private TimeRange getResponseRange(ManifestEntry entry) {
        return ReuseVerifier.isReused(entry) ? queryRange.extendBy(reuseMillis, 0) : queryRange;
    }

    /** Returns for how long after a failure the engine may skip {@code entry}. */
    private long getSkipMillis(ManifestEntry entry) {
        boolean isAlwaysRequested = changedUrls.contains(entry.url())
                || manifest.seeds().stream().map(ReuseVerifier::removeFragment).anyMatch(entry.url()::equals);
        return POD_UNAVAILABLE_MILLIS + (isAlwaysRequested ? 0 : reuseMillis);
    }

    private boolean isFresh(ManifestEntry entry) {
        long fetchedAt = parseFetchedAt(entry);
        if (fetchedAt >= queryRange.startEpochMillis()) {
            return fetchedAt <= queryRange.endEpochMillis();
        }
        if (changedUrls.contains(entry.url())) {
            return false;
        }
        if (ReuseVerifier.isReused(entry)) {
            return queryRange.startEpochMillis() - fetchedAt <= reuseMillis;
        }
        Response response = content.getResponse(content.resolveUrl(entry.url()), getRequester(entry), fetchedAt);
        Matcher maxAge = MAX_AGE.matcher(Objects.requireNonNullElse(response.getCacheControl(), ""));
        long lifetimeSeconds = maxAge.find() ? Math.min(Long.parseLong(maxAge.group(1)), request.maxAgeSeconds()) : 0;
        return queryRange.startEpochMillis() - fetchedAt <= lifetimeSeconds * 1_000;
    }

    private boolean isUnparsable(String url, long document) {
        Response response = getInitialResponse(document);
        try {
            new DocumentGraphs(this::findJsonLdContext)
                    .addDocument(url, response.getContentType(), response.copyBody(), null);
            return false;
        } catch (RiotException exception) {
            return response.getStatus() == 200;
        }
    }

    private Response getInitialResponse(long document) {
        return content.getResponse(document, viewer, queryRange.startEpochMillis());
    }

    private boolean hadStatus(long document, int user, TimeRange range, IntPredicate condition) {
        return range.sampleInstants().anyMatch(instant -> condition.test(content.getStatus(document, user, instant)));
    }

    private boolean hasFailed(long document, TimeRange range) {
        return !range.sampleInstants().allMatch(instant -> isWorking(document, instant));
    }

    private boolean isWorking(long document, long epochMillis) {
        return content.getHealth(PodContent.getPod(document), epochMillis) == PodHealth.WORKING;
    }

    private static boolean isDenial(int status) {
        return status == 401 || status == 403;
    }

    private static long parseFetchedAt(ManifestEntry entry) {
        return Instant.parse(entry.fetchedAt()).toEpochMilli();
    }
}
