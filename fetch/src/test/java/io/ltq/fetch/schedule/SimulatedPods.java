package io.ltq.fetch.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.DemandThresholds;
import io.ltq.fetch.FetchCounters;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.cache.CacheBudget;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.FakeTransfer;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.SendQuota;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Runs a {@link PodScheduler} against scripted pods on a simulated clock, with seeded network delays. */
final class SimulatedPods implements SchedulerHost, TimeSource {
    static final String ORIGIN = "https://pods.test";
    static final int NEVER = 1_000_000;

    /** The status of a reply that resets the stream. */
    static final int RESET = 0;

    /** {@code fields} alternates names and values. A null body echoes the Authorization field. */
    record Reply(int status, int delayMs, String body, String... fields) {
        static Reply of(int status, int delayMs, String... fields) {
            return new Reply(status, delayMs, null, fields);
        }
    }

    /** A request as the pod sees it. */
    record Arrival(String path, String authorization, boolean isConditional, boolean bypassesCaches, long timeMs) {}

    /** One requested document, and its result once there is one. */
    static final class Demand {
        String user;
        long startMs;
        long endMs;
        FetchResult result;
        boolean returned;
        Requester requester;

        long getWaitMs() {
            return endMs - startMs;
        }

        boolean isRead() {
            return result instanceof FetchResult.Fetched;
        }

        boolean isAnonymousCopy() {
            return ((FetchResult.Fetched) result).isAnonymousCopy();
        }

        String getBody() {
            return new String(((FetchResult.Fetched) result).body(), UTF_8);
        }

        Reason getReason() {
            return result instanceof FetchResult.Missed missed ? missed.reason() : null;
        }
    }

    final Random random;
    final List<Arrival> arrivals = new ArrayList<>();
    /** The paths of the waiters that a fetch loop would route to their pod's loop again, after a change of the policy. */
    final List<String> relocatedPaths = new ArrayList<>();

    final FetchCounters counters = new FetchCounters();
    final SharedPauses sharedPauses = new SharedPauses(this);
    final SharedStorageRoots sharedRoots = new SharedStorageRoots();
    final PodScheduler scheduler;
    Function<Arrival, Reply> responder = arrival -> Reply.of(200, 100);
    PodLocator locator = createLocator(List.of(ORIGIN + "/*/"), List.of(ORIGIN));
    int permitCount = 10;
    int maxInTransitCount;
    int requestRate = SendAuthority.POD_PERMIT_COUNT;
    boolean ownedElsewhere;
    boolean isDirect;
    long refusesConnectionsUntilMs;

    /** If present, it receives the exchanges instead of the network. */
    List<Exchange> interceptedExchanges;

    SendQuota quota;
    long exchangeCount;
    int maxNetworkDelayMs;
    int fetchTimeoutMs = 3000;
    int queryAgeSeconds;
    int maxAgeSeconds = 60;
    UnaryOperator<FetchContext> contextModifier = UnaryOperator.identity();
    FetchPriority priority = FetchPriority.NORMAL;
    long nowMs;

    final RunningClock clock = new RunningClock(this);
    private final TreeMap<Long, List<Runnable>> events = new TreeMap<>();

    SimulatedPods(long seed, Duration hedgeDelay) {
        this(seed, hedgeDelay, SendAuthority.POD_PERMIT_COUNT);
    }

    SimulatedPods(long seed, Duration hedgeDelay, int initialMaxInTransitCount) {
        maxInTransitCount = initialMaxInTransitCount;
        random = new Random(seed);
        SendAuthority authority = new SendAuthority() {
            @Override
            public PermitGrant getPermitGrant(int shard, long nowNanos) {
                return PermitGrant.of(permitCount, maxInTransitCount);
            }

            @Override
            public int getRequestRate(String origin) {
                return requestRate;
            }

            @Override
            public boolean isOwnedElsewhere(int shard) {
                return ownedElsewhere;
            }
        };
        scheduler = new PodScheduler(
                this,
                authority,
                new CacheBudget(50_000_000, 1),
                sharedPauses,
                sharedRoots,
                clock,
                counters,
                hedgeDelay,
                DemandThresholds.DEFAULT.selectiveCaching());
    }

    static PodLocator createLocator(List<String> podPatterns, List<String> bearerOrigins) {
        return PodLocator.of(new FetchPolicy(podPatterns, List.of(ORIGIN), bearerOrigins, List.of(), true)
                .withUniformOrigins(List.of(ORIGIN)));
    }

    void revokeUniformOrigin() {
        locator = PodLocator.of(locator.getPolicy().withUniformOrigins(List.of()));
    }

    /** Starts a query. The bearer token is the name of the user, unless that starts with "anonymous". */
    List<Demand> requestDocuments(String user, List<String> paths) {
        List<Demand> demands = paths.stream().map(path -> new Demand()).toList();
        PodCredential bearer = user.startsWith("anonymous") ? null : new PodCredential.Bearer(user);
        long acceptedAtNanos = getNanos() - SECONDS.toNanos(queryAgeSeconds);
        Requester requester = new Requester(
                contextModifier.apply(new FetchContext(
                        user,
                        bearer,
                        acceptedAtNanos,
                        acceptedAtNanos + SECONDS.toNanos(10),
                        fetchTimeoutMs,
                        maxAgeSeconds)),
                bearer == null ? null : new CredentialRegistry(this).prepareCredential(bearer),
                (requestId, result) -> runAfter(0, () -> {
                    assertThat(demands.get(requestId).result)
                            .as("an earlier result")
                            .isNull();
                    demands.get(requestId).result = result;
                    demands.get(requestId).endMs = nowMs;
                }),
                requestId -> demands.get(requestId).returned = true);
        for (int index = 0; index < paths.size(); index++) {
            Demand demand = demands.get(index);
            demand.user = user;
            demand.startMs = nowMs;
            demand.requester = requester;
            resubmitWaiter(
                    new Waiter(requester, index, DocumentUrl.parse(ORIGIN + paths.get(index)), locator, priority));
        }
        return demands;
    }

    /** Requests {@code count} documents whose paths are {@code prefix} and a number. */
    List<Demand> requestDocuments(String user, String prefix, int count) {
        return requestDocuments(
                user,
                IntStream.range(0, count).mapToObj(index -> prefix + index).toList());
    }

    /** Requests one document and runs until it has a result. */
    Demand fetchDocument(String user, String path) {
        Demand demand = requestDocuments(user, List.of(path)).get(0);
        while (demand.result == null && nowMs - demand.startMs < 60_000) {
            runFor(1);
        }
        return demand;
    }

    void runFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            clock.beginTick();
            scheduler.runTimers();
            while (!events.isEmpty() && events.firstKey() <= nowMs) {
                events.pollFirstEntry().getValue().forEach(Runnable::run);
            }
        }
    }

    /** Returns the most arrivals under {@code pathPrefix} in any closed interval of 1,000 ms. */
    int getPeakArrivalCount(String pathPrefix) {
        long[] times = arrivals.stream()
                .filter(arrival -> arrival.path().startsWith(pathPrefix))
                .mapToLong(Arrival::timeMs)
                .toArray();
        int peak = 0;
        int start = 0;
        for (int end = 0; end < times.length; end++) {
            while (times[end] - times[start] > 1000) {
                start++;
            }
            peak = Math.max(peak, end - start + 1);
        }
        return peak;
    }

    /** Negative at first, as {@link System#nanoTime} may be. */
    @Override
    public long getNanos() {
        return MILLISECONDS.toNanos(nowMs - 5000);
    }

    @Override
    public long getEpochMillis() {
        return nowMs;
    }

    @Override
    public PodLocator getLocator() {
        return locator;
    }

    @Override
    public void resubmitWaiter(Waiter waiter) {
        if (waiter.updateLocation(locator)) {
            relocatedPaths.add(waiter.url.text().substring(ORIGIN.length()));
        } else {
            runAfter(0, () -> scheduler.submitWaiter(waiter));
        }
    }

    @Override
    public SendQuota findQuota(OriginRules rules) {
        return quota;
    }

    @Override
    public void sendExchange(Exchange exchange) {
        exchangeCount++;
        if (interceptedExchanges != null) {
            interceptedExchanges.add(exchange);
            return;
        }
        if (nowMs < refusesConnectionsUntilMs) {
            runAfter(10, () -> exchange.onFailure(new Failure(Failure.Kind.UNREACHABLE, "Connection refused")));
            return;
        }
        runAfter(random.nextInt(maxNetworkDelayMs / 4 + 1), () -> {
            SimulatedTransfer transfer = new SimulatedTransfer(exchange);
            if (exchange.beginWrite(transfer) == Exchange.WriteDecision.WRITE) {
                assertThat(permitCount).as("permits at a write").isPositive();
                exchange.endWrite();
                runAfter(random.nextInt(maxNetworkDelayMs + 1), transfer::deliverRequest);
            }
        });
    }

    private void runAfter(long delayMs, Runnable event) {
        events.computeIfAbsent(nowMs + delayMs, time -> new ArrayList<>()).add(event);
    }

    private final class SimulatedTransfer extends FakeTransfer {
        SimulatedTransfer(Exchange exchange) {
            super(exchange, clock);
        }

        void deliverRequest() {
            String authorization = exchange.getHeaderFields().stream()
                    .filter(field -> field.getName() == HeaderField.Name.AUTHORIZATION)
                    .map(HeaderField::getValue)
                    .findAny()
                    .orElse("none");
            boolean isConditional = exchange.getHeaderFields().stream()
                    .anyMatch(field -> field.getName() == HeaderField.Name.IF_NONE_MATCH);
            Arrival arrival = new Arrival(
                    exchange.getUrl().text().substring(ORIGIN.length()),
                    authorization,
                    isConditional,
                    exchange.getHeaderFields().contains(HeaderField.NO_CACHE),
                    nowMs);
            arrivals.add(arrival);
            if (isDirect) {
                boundArrival(0);
            }
            Reply reply = responder.apply(arrival);
            runAfter(reply.delayMs(), () -> deliverResponse(reply, requireNonNullElse(reply.body(), authorization)));
        }

        private void deliverResponse(Reply reply, String body) {
            if (ended) {
                return;
            }
            ended = true;
            if (reply.status() == RESET) {
                cancelExchange();
                exchange.onFailure(new Failure(Failure.Kind.UNREACHABLE, "Connection reset"));
                return;
            }
            ResponseHead head = new ResponseHead(reply.status());
            head.addField("content-type", "text/turtle");
            for (int index = 0; index < reply.fields().length; index += 2) {
                head.addField(reply.fields()[index], reply.fields()[index + 1]);
            }
            boundArrival(0);
            exchange.onComplete(exchange.onHead(head) ? Body.of(body.getBytes(UTF_8)) : null);
        }
    }
}
