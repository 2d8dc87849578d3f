package io.ltq.bench.tail;

import static io.ltq.bench.score.FloorModel.POD_REQUEST_LIMIT;
import static io.ltq.bench.score.FloorModel.POD_WINDOW_MILLIS;

import io.ltq.api.Access;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.score.Distribution;
import io.ltq.bench.score.FloorModel;
import io.ltq.bench.score.Milestone;
import io.ltq.bench.score.ModelTraversal;
import io.ltq.bench.score.ModelTraversal.Fetch;
import io.ltq.bench.score.ModelTraversal.Visit;
import io.ltq.bench.score.QueryLinks;
import io.ltq.bench.score.QueryScore.Timing;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.world.World;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reconstructs one query's traversal from its manifest and the arrivals at its pods, and replays it without its waits
 * for permits. Confined to one thread.
 *
 * <p>A request's <em>wait</em> runs from the response that revealed its link to its own arrival. It <em>collided</em> if
 * ten earlier requests then held the pod's permits. No engine can free a permit before 1,000 ms after the arrival, and
 * one that cannot observe arrivals holds it until 1,000 ms after the response; the replays remove first that
 * difference and then the whole collision. Other queries' requests stay as they were.
 */
final class QueryTrace {
    /** The waits before one request. {@code limitMillis} is the part of {@code permitMillis} that no engine can avoid. */
    private record Request(
            @Nullable Arrival arrival,
            Fetch fetch,
            int waitMillis,
            int permitMillis,
            int limitMillis,
            List<Arrival> permitHolders) {}

    /** The most time between a request's {@code fetchedAt} and its arrival, with the difference of the two clocks. */
    private static final int MAX_TRANSIT_MILLIS = 1_000;

    private final World world;
    private final Submission submission;
    private final String id;
    private final Map<Long, ManifestEntry> entriesByDocument = new HashMap<>();
    private final Map<Integer, List<Arrival>> arrivalsByPod;
    private final Map<Long, Request> requestsByDocument = new HashMap<>();
    private final Map<Milestone, Visit> observedVisits;

    /** A request that collided would still have needed this long to pass through the engine. */
    private final int typicalWaitMillis;

    /** {@code arrivals} has the times of the client's clock, and those of each pod in order. */
    QueryTrace(World world, Submission submission, Manifest manifest, List<Arrival> arrivals) {
        this.world = world;
        this.submission = submission;
        id = manifest.id();
        manifest.documents().forEach(entry -> entriesByDocument.put(world.resolveUrl(entry.url()), entry));
        arrivalsByPod =
                arrivals.stream().collect(Collectors.groupingBy(arrival -> PodContent.getPod(arrival.document())));
        observedVisits = traverseLinks((document, readyMillis) -> {
            Request request = reconstructRequest(document, readyMillis);
            requestsByDocument.put(document, request);
            return request.fetch();
        });
        // Most of a homepage's requests are of low priority, so the median would include their deliberate delay.
        typicalWaitMillis = (int) Distribution.of(observedVisits.values().stream()
                        .flatMap(QueryTrace::streamPath)
                        .map(visit -> getRequest(visit.document()))
                        .filter(request -> request.waitMillis() > 0 && request.permitMillis() == 0)
                        .mapToDouble(Request::waitMillis))
                .p50();
    }

    /** Returns how long before the query's arrival a request can have taken a permit that it still holds then. */
    static long getLookbackMillis(Submission submission) {
        return (long) submission.request().fetchTimeoutMs() + POD_WINDOW_MILLIS;
    }

    /** Returns nothing if the documents read do not produce the milestone. */
    Optional<LateQuery> explainMilestone(Milestone milestone, Timing timing, String executor) {
        Visit visit = observedVisits.get(milestone);
        if (visit == null) {
            return Optional.empty();
        }
        int withIdealPermitsMillis = Math.max(
                timing.floorMillis(),
                timing.observedMillis()
                        - computeGainMillis(
                                milestone,
                                visit,
                                request -> getPermitWaitMillis(request) - getLimitWaitMillis(request)));
        int withoutCollisionsMillis = Math.max(
                timing.floorMillis(),
                timing.observedMillis() - computeGainMillis(milestone, visit, this::getPermitWaitMillis));
        return Optional.of(new LateQuery(
                id,
                executor,
                milestone,
                timing.floorMillis(),
                Math.min(withoutCollisionsMillis, withIdealPermitsMillis),
                withIdealPermitsMillis,
                timing.observedMillis(),
                streamPath(visit).map(this::describeStep).toList()));
    }

    /** Returns how much earlier the milestone occurs if each request's wait is shorter by {@code savedMillis}. */
    private int computeGainMillis(Milestone milestone, Visit observed, ToIntFunction<Request> savedMillis) {
        Map<Milestone, Visit> visits = traverseLinks((document, readyMillis) -> {
            Request request = getRequest(document);
            Fetch fetch = request.fetch();
            int sendMillis = request.waitMillis() == 0
                    ? Math.min(readyMillis, fetch.sendMillis())
                    : readyMillis + request.waitMillis() - savedMillis.applyAsInt(request);
            int doneMillis = request.arrival() == null
                    ? readyMillis
                    : Math.max(readyMillis, sendMillis + computeDurationMillis(request.arrival()));
            // The original time selects the document's revision, and so its links.
            return new Fetch(fetch.sendMillis(), doneMillis, fetch.status());
        });
        return Math.max(
                0,
                observed.fetch().doneMillis()
                        - visits.getOrDefault(milestone, observed).fetch().doneMillis());
    }

    private Request reconstructRequest(long document, int readyMillis) {
        ManifestEntry entry = entriesByDocument.get(document);
        List<Arrival> arrivals = arrivalsByPod.getOrDefault(PodContent.getPod(document), List.of());
        Arrival arrival = entry == null ? null : findArrival(entry, document, arrivals);
        int status = entry == null ? Fetch.NO_RESPONSE : getStatus(entry);
        if (arrival == null) {
            return new Request(null, new Fetch(readyMillis, readyMillis, status), 0, 0, 0, List.of());
        }
        int arrivalMillis = convertTime(arrival);
        int waitMillis = Math.max(0, arrivalMillis - readyMillis);
        List<Arrival> earlier = arrivals.subList(0, arrivals.indexOf(arrival));
        return new Request(
                arrival,
                new Fetch(arrivalMillis, Math.max(readyMillis, arrivalMillis + computeDurationMillis(arrival)), status),
                waitMillis,
                Math.min(waitMillis, computeBlockedMillis(earlier, this::computeReleaseMillis, readyMillis)),
                Math.min(
                        waitMillis,
                        computeBlockedMillis(earlier, other -> convertTime(other) + POD_WINDOW_MILLIS, readyMillis)),
                earlier.stream()
                        .filter(other -> computeReleaseMillis(other) > readyMillis)
                        .toList());
    }

    /** Returns how long after {@code readyMillis} at least ten of the {@code earlier} requests held a permit. */
    private static int computeBlockedMillis(
            List<Arrival> earlier, ToIntFunction<Arrival> releaseMillis, int readyMillis) {
        if (earlier.size() < POD_REQUEST_LIMIT) {
            return 0;
        }
        int[] releases = earlier.stream().mapToInt(releaseMillis).sorted().toArray();
        return Math.max(0, releases[releases.length - POD_REQUEST_LIMIT] - readyMillis);
    }

    /** Returns null for a response that was cached before the arrivals begin, and for a document that was not requested. */
    private @Nullable Arrival findArrival(ManifestEntry entry, long document, List<Arrival> arrivals) {
        Stream<Arrival> candidates = arrivals.stream().filter(arrival -> arrival.document() == document);
        if (entry.fetchedAt() == null) {
            return candidates
                    .filter(arrival -> convertTime(arrival) >= 0)
                    .filter(arrival -> arrival.user() == submission.viewer() || arrival.user() == PodContent.ANONYMOUS)
                    .min(Comparator.comparing(arrival -> arrival.user() == PodContent.ANONYMOUS))
                    .orElse(null);
        }
        long fetchedAt = Instant.parse(entry.fetchedAt()).toEpochMilli();
        return candidates
                .filter(arrival -> Math.abs(arrival.epochMillis() - fetchedAt) <= MAX_TRANSIT_MILLIS)
                .filter(arrival -> entry.access() == Access.ANONYMOUS || arrival.user() == submission.viewer())
                .min(Comparator.comparingLong(arrival -> Math.abs(arrival.epochMillis() - fetchedAt)))
                .orElse(null);
    }

    private LateQuery.Step describeStep(Visit visit) {
        Request request = getRequest(visit.document());
        int pod = PodContent.getPod(visit.document());
        return new LateQuery.Step(
                world.getUrl(visit.document()),
                world.getKindName(visit.document()),
                pod,
                world.getLayout().controlUrls().get(world.getLayout().getProcessIndex(pod)),
                request.arrival() == null ? null : request.arrival().senderHost(),
                getPermitWaitMillis(request),
                request.waitMillis() - getPermitWaitMillis(request),
                visit.fetch().doneMillis(),
                request.permitHolders().size(),
                (int) request.permitHolders().stream()
                        .filter(holder -> holder.user() != submission.viewer())
                        .count());
    }

    private int getPermitWaitMillis(Request request) {
        return Math.max(0, Math.min(request.permitMillis(), request.waitMillis() - typicalWaitMillis));
    }

    private int getLimitWaitMillis(Request request) {
        return Math.min(getPermitWaitMillis(request), Math.max(0, request.limitMillis() - typicalWaitMillis));
    }

    private Request getRequest(long document) {
        return Objects.requireNonNull(requestsByDocument.get(document));
    }

    private Map<Milestone, Visit> traverseLinks(ModelTraversal.Fetcher fetcher) {
        return new ModelTraversal(new QueryLinks(world, submission), submission.scheduledEpochMillis(), fetcher)
                .findCriticalVisits();
    }

    private int computeReleaseMillis(Arrival arrival) {
        return convertTime(arrival) + computeDurationMillis(arrival) + POD_WINDOW_MILLIS;
    }

    private int computeDurationMillis(Arrival arrival) {
        return FloorModel.computeDurationMillis(
                world,
                arrival.document(),
                world.getHealth(PodContent.getPod(arrival.document()), arrival.epochMillis()),
                submission.request().fetchTimeoutMs());
    }

    private int convertTime(Arrival arrival) {
        return (int) (arrival.epochMillis() - submission.scheduledEpochMillis());
    }

    private static int getStatus(ManifestEntry entry) {
        if (entry.outcome() == Outcome.REDIRECTED) {
            return 301;
        }
        return entry.outcome() == Outcome.READ ? 200 : Fetch.NO_RESPONSE;
    }

    private static Stream<Visit> streamPath(Visit last) {
        Deque<Visit> path = new ArrayDeque<>();
        for (Visit visit = last; visit != null; visit = visit.parent()) {
            path.addFirst(visit);
        }
        return path.stream();
    }
}
