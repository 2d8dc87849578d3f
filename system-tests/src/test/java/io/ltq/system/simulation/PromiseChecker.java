package io.ltq.system.simulation;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Ordering;
import com.google.common.collect.Range;
import io.ltq.api.Completeness;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reason;
import io.ltq.fetch.SendAuthority;
import io.ltq.system.simulation.os.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the five promises against the records of pods and clients. It reads no state of a node. */
final class PromiseChecker {
    /** For how long after an outage its pods may still be skipped: a last timeout, and the pause that follows it. */
    private static final Duration OUTAGE_RECOVERY_TIME =
            Duration.ofSeconds(5).plusMillis(QueryRequest.DEFAULT_FETCH_TIMEOUT_MS);

    private final World world;
    private final PodRecord pods;
    private final List<FaultInjector.Outage> outages;
    private final List<Range<Long>> engineFaultTimes;
    private final List<String> violations = new ArrayList<>();

    PromiseChecker(
            World world, PodRecord pods, List<FaultInjector.Outage> outages, List<Range<Long>> engineFaultTimes) {
        this.engineFaultTimes = engineFaultTimes;
        this.world = world;
        this.pods = pods;
        this.outages = outages;
    }

    List<String> findViolations(List<FeedRecord> queries) {
        pods.arrivalsByPod.forEach(this::checkPodLimit);
        for (FeedRecord query : queries) {
            query.errors.forEach(error -> addViolation("failed call", query, error));
            if (query.terminalEvent instanceof QueryEvent.End end) {
                checkStream(query, end);
                checkAnswer(query, end);
            } else if (query.id != null) {
                addViolation("no end event", query, query.terminalEvent);
            }
        }
        return violations;
    }

    private void checkPodLimit(int pod, List<PodRecord.Arrival> arrivals) {
        for (int first = 0, last = 0; last < arrivals.size(); last++) {
            while (arrivals.get(last).time().minus(arrivals.get(first).time()).toSeconds() > 0) {
                first++;
            }
            List<PodRecord.Arrival> window = arrivals.subList(first, last + 1);
            if (window.size() > SendAuthority.POD_PERMIT_COUNT) {
                violations.add("pod limit: " + world.getProfileUrl(pod) + " " + window);
                return;
            }
        }
    }

    private void checkStream(FeedRecord query, QueryEvent.End end) {
        List<Integer> offsets = query.rows.stream().map(QueryEvent.Row::offset).toList();
        if (!offsets.equals(IntStream.range(0, end.rowCount()).boxed().toList())) {
            addViolation("wrong offsets", query, offsets);
        } else if (query.query == FeedQuery.ORDERED) {
            List<String> texts = new ArrayList<>();
            query.rows.forEach(row -> texts.add(row.rank(), getValues(row).get("text")));
            if (!Ordering.natural().isOrdered(texts)) {
                addViolation("wrong order", query, texts);
            }
        }
    }

    private void checkAnswer(FeedRecord query, QueryEvent.End end) {
        FeedQuery.Answer expected = query.query.evaluateOver(query.seedUrl, findReadDocuments(query));
        checkMultiset(
                "rows",
                query,
                query.rows.stream().map(PromiseChecker::getValues).toList(),
                expected.rows());
        checkMultiset(
                "manifest entries",
                query,
                query.manifest.stream().map(ManifestEntry::url).toList(),
                expected.reachedUrls());
        if ((end.status() == Completeness.COMPLETE)
                != query.manifest.stream().allMatch(entry -> entry.reason() == null)) {
            addViolation("wrong label", query, end);
        }
        for (ManifestEntry entry : query.manifest) {
            World.Location location = World.Location.parseUrl(entry.url());
            if (entry.reason() != null
                    && !isCausedByPod(entry.reason(), location.pod(), query)
                    && !isDiscoveredTooLate(entry, query)) {
                addViolation("degraded", query, entry);
            } else if (entry.reason() == null && entry.outcome() != getExpectedOutcome(location, query)) {
                addViolation("wrong outcome", query, entry);
            }
        }
    }

    /** Returns the versions that the manifest names, and checks that the query was allowed to read them. */
    private Map<String, Document> findReadDocuments(FeedRecord query) {
        Map<String, Document> documentsByUrl = new HashMap<>();
        for (ManifestEntry entry : query.manifest) {
            PodRecord.Served served = pods.servedBySha256.get(entry.sha256());
            if (served != null && served.document().url().equals(entry.url())) {
                documentsByUrl.put(entry.url(), served.document());
                checkSharing(query, entry, served);
            } else if (entry.outcome() == Outcome.READ) {
                addViolation("body never served", query, entry);
            }
        }
        return documentsByUrl;
    }

    private void checkSharing(FeedRecord query, ManifestEntry entry, PodRecord.Served served) {
        boolean isShared = entry.reason() == Reason.ANONYMOUS_COPY
                || world.getVisibility(World.Location.parseUrl(entry.url())) == World.Visibility.PUBLIC;
        if (!Objects.equals(served.document().reader(), isShared ? null : query.user)) {
            addViolation("variant of another reader", query, entry);
        }
        if (query.submittedNanos - served.lastServedNanos() > TimeUnit.SECONDS.toNanos(World.MAX_AGE_SECONDS)) {
            addViolation("stale body", query, entry);
        }
    }

    private Outcome getExpectedOutcome(World.Location location, FeedRecord query) {
        return switch (world.getVisibility(location)) {
            case PUBLIC, PERSONALIZED -> Outcome.READ;
            case PRIVATE -> query.user == null ? Outcome.DENIED : Outcome.READ;
            case ABSENT -> Outcome.ABSENT;
        };
    }

    /** A fault of a node may cost time, but no document. */
    private boolean isCausedByPod(Reason reason, int pod, FeedRecord query) {
        if (reason == Reason.DEADLINE
                && TimeUnit.NANOSECONDS.toMillis(query.endedNanos - query.submittedNanos)
                        < QueryRequest.DEFAULT_TIMEOUT_MS) {
            return false;
        }
        boolean isSaturation =
                reason == Reason.POD_RATE_LIMIT || reason == Reason.ANONYMOUS_COPY || reason == Reason.DEADLINE;
        // A slow route can delay the first connection after an outage; see journal/leads/weakened-tests.md.
        boolean mayOutlastOutage = reason == Reason.POD_UNAVAILABLE
                || (reason == Reason.TIMEOUT
                        && streamOutages(pod, query, Duration.ZERO)
                                .anyMatch(outage -> outage.reasons().equals(FaultInjector.SLOW_ROUTE_REASONS)));
        return (isSaturation && world.isHot(pod))
                || (world.isStalled(pod) && FaultInjector.SILENCE_REASONS.contains(reason))
                || streamOutages(pod, query, mayOutlastOutage ? OUTAGE_RECOVERY_TIME : Duration.ZERO)
                        .anyMatch(outage -> outage.reasons().contains(reason));
    }

    /**
     * A pod server's outage extends no deadline. Returns whether {@code entry} missed it because a document on its path was requested
     * within a second after such an outage, which left the query less than one fetch timeout, and no node failed meanwhile.
     */
    private boolean isDiscoveredTooLate(ManifestEntry entry, FeedRecord query) {
        if (entry.reason() != Reason.DEADLINE
                || engineFaultTimes.stream().anyMatch(Range.closed(query.submittedNanos, query.endedNanos)::isConnected)
                || TimeUnit.NANOSECONDS.toMillis(query.endedNanos - query.submittedNanos)
                        < QueryRequest.DEFAULT_TIMEOUT_MS) {
            return false;
        }
        Map<String, ManifestEntry> entriesByUrl = new HashMap<>();
        query.manifest.forEach(other -> entriesByUrl.put(other.url(), other));
        return Stream.iterate(
                        entriesByUrl.get(entry.discoveredFrom()),
                        Objects::nonNull,
                        referrer -> entriesByUrl.get(referrer.discoveredFrom()))
                .limit(query.manifest.size())
                .anyMatch(referrer -> referrer.fetchedAt() != null && followsLongOutage(referrer, query));
    }

    private boolean followsLongOutage(ManifestEntry read, FeedRecord query) {
        long requestedNanos = Duration.between(SimulatedProcess.START_TIME, Instant.parse(read.fetchedAt()))
                .toNanos();
        long minLostNanos =
                TimeUnit.MILLISECONDS.toNanos(QueryRequest.DEFAULT_TIMEOUT_MS - QueryRequest.DEFAULT_FETCH_TIMEOUT_MS);
        return streamOutages(World.Location.parseUrl(read.url()).pod(), query, Duration.ZERO)
                .anyMatch(outage -> outage.reasons().equals(FaultInjector.SILENCE_REASONS)
                        && requestedNanos >= outage.endNanos()
                        && requestedNanos - outage.endNanos() <= TimeUnit.SECONDS.toNanos(1)
                        && outage.endNanos() - Math.max(outage.startNanos(), query.submittedNanos) >= minLostNanos);
    }

    /** Returns the outages of {@code pod} that overlap {@code query} if they are extended by {@code recoveryTime}. */
    private Stream<FaultInjector.Outage> streamOutages(int pod, FeedRecord query, Duration recoveryTime) {
        return outages.stream()
                .filter(outage -> outage.serverIndex() == world.getServerIndex(pod)
                        && outage.startNanos() <= query.endedNanos
                        && outage.endNanos() + recoveryTime.toNanos() >= query.submittedNanos);
    }

    private <T> void checkMultiset(String name, FeedRecord query, Collection<T> actual, Collection<T> expected) {
        Multiset<T> actualCounts = LinkedHashMultiset.create(actual);
        Multiset<T> expectedCounts = LinkedHashMultiset.create(expected);
        if (!actualCounts.equals(expectedCounts)) {
            addViolation(
                    "wrong " + name,
                    query,
                    "unexpected " + Multisets.difference(actualCounts, expectedCounts) + ", missing "
                            + Multisets.difference(expectedCounts, actualCounts));
        }
    }

    private static Map<String, String> getValues(QueryEvent.Row row) {
        return Maps.transformValues(row.bindings(), RdfTerm::value);
    }

    private void addViolation(String kind, FeedRecord query, @Nullable Object detail) {
        violations.add("%s: %s from %d to %d ms: %.500s"
                .formatted(
                        kind,
                        query.id,
                        TimeUnit.NANOSECONDS.toMillis(query.submittedNanos),
                        TimeUnit.NANOSECONDS.toMillis(query.endedNanos),
                        detail));
    }
}
