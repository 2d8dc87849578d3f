package io.ltq.simulator.http;

import io.ltq.simulator.auth.Authenticator;
import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.DelayModel;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.record.LoadMeter.LoopReport;
import io.ltq.simulator.record.RequestLog;
import io.ltq.simulator.record.RequestRecorder;
import io.ltq.simulator.record.StallDetector;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each request of some origins from arrival to response: records it, holds it for its delay, and answers it at a
 * tick. All requests to a pod reach the same instance, so the pod limit is checked without a lock. The state is confined
 * to the Netty event loop; {@link #createReport}, {@link #listArrivals} and {@link #stopServing} are called from other
 * threads.
 */
final class PodEventLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(PodEventLoop.class);

    /** Shared by all connections, which write one response at a time. */
    final AsciiBuffer headerBlock = new AsciiBuffer(512);

    private final EventLoop executor;
    private final PodContent content;
    private final Authenticator authenticator;
    private final Map<Integer, PodHealth> healthOverrides;
    private final long tickMicros;
    private final TimingWheel wheel;
    private final ResponseWriter writer;
    private final StallDetector stalls;
    private final RequestRecorder recorder;
    private final @Nullable RequestLog requestLog;
    private final Deque<Exchange> exchangePool = new ArrayDeque<>();
    private final Deque<PodConnection> unflushedConnections = new ArrayDeque<>();
    private long cpuNanosAtReset;

    PodEventLoop(
            EventLoop executor,
            PodContent content,
            Authenticator authenticator,
            Map<Integer, PodHealth> healthOverrides,
            ServerSettings settings)
            throws IOException {
        this.executor = executor;
        this.content = content;
        this.authenticator = authenticator;
        this.healthOverrides = healthOverrides;
        tickMicros = TimeUnit.MICROSECONDS.convert(settings.tickInterval());
        wheel = new TimingWheel(tickMicros, MonotonicClock.getEpochMicros());
        writer = new ResponseWriter(content);
        stalls = new StallDetector(tickMicros, MonotonicClock.getEpochMicros());
        recorder = new RequestRecorder(settings.watchedPods(), stalls);
        requestLog = settings.requestLogDirectory() == null ? null : new RequestLog(settings.requestLogDirectory());
    }

    /** Aligns the ticks with the slots of the wheel, so that a response is late by less than one tick. */
    void startTicks() {
        long initialDelayMicros = tickMicros - MonotonicClock.getEpochMicros() % tickMicros;
        executor.scheduleAtFixedRate(this::runTick, initialDelayMicros, tickMicros, TimeUnit.MICROSECONDS);
    }

    void acceptRequest(PodConnection connection, int streamId, PodRequest request, long arrivalMicros) {
        Exchange exchange = createExchange(connection, streamId, request, arrivalMicros);
        recorder.recordArrival(
                exchange.document,
                exchange.viewer,
                connection.channel.remoteAddress(),
                connection.isHttp2(),
                arrivalMicros);
        switch (exchange.health) {
            case STALLED -> finishExchange(exchange, RequestRecorder.NO_STATUS);
            case UNREACHABLE -> {
                connection.resetStream(streamId);
                finishExchange(exchange, RequestRecorder.NO_STATUS);
            }
            default ->
                wheel.scheduleExchange(exchange, arrivalMicros + content.getDelayMillis(exchange.document) * 1_000L);
        }
    }

    void scheduleFlush(PodConnection connection) {
        unflushedConnections.add(connection);
    }

    /** Also flushes the request log, so that it holds every response that the report counts. */
    LoopReport createReport(boolean resetsCounters) {
        return callOnEventLoop(() -> {
            if (requestLog != null) {
                requestLog.flush();
            }
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            LoopReport report = new LoopReport(
                    recorder.createReport(),
                    TimeUnit.NANOSECONDS.toMillis(cpuNanos - cpuNanosAtReset),
                    stalls.getStallCount(),
                    stalls.getMaxStallMillis(),
                    stalls.listLongStalls());
            if (resetsCounters) {
                recorder.resetCounters();
                stalls.resetCounters();
                cpuNanosAtReset = cpuNanos;
            }
            return report;
        });
    }

    List<Arrival> listArrivals(Arrival.Selection selection) {
        long wallClockOffsetMillis = System.currentTimeMillis() - MonotonicClock.getEpochMicros() / 1_000;
        return callOnEventLoop(() -> recorder.listArrivals(selection, wallClockOffsetMillis));
    }

    /** Logs the requests that still wait as unanswered. The event loop must have terminated. */
    void stopServing() throws IOException {
        long lastDueMicros = MonotonicClock.getEpochMicros() + DelayModel.MAX_DELAY_MILLIS * 1_000L + tickMicros;
        wheel.releaseDueExchanges(lastDueMicros, exchange -> finishExchange(exchange, RequestRecorder.NO_STATUS));
        if (requestLog != null) {
            requestLog.close();
        }
    }

    private <T> T callOnEventLoop(Callable<T> task) {
        return executor.submit(task).syncUninterruptibly().getNow();
    }

    private Exchange createExchange(PodConnection connection, int streamId, PodRequest request, long arrivalMicros) {
        long nowMillis = System.currentTimeMillis();
        int viewer = authenticateViewer(request, nowMillis);
        Exchange exchange = exchangePool.isEmpty() ? new Exchange(connection) : exchangePool.pop();
        exchange.connection = connection;
        exchange.streamId = streamId;
        exchange.document = resolveDocument(request, connection.getOriginIndex());
        exchange.requiresNonce = viewer == Authenticator.NONCE_REQUIRED;
        exchange.viewer = exchange.requiresNonce ? PodContent.ANONYMOUS : viewer;
        exchange.isGet = request.isGet;
        exchange.health = getHealth(exchange.document, nowMillis);
        exchange.arrivalMicros = arrivalMicros;
        exchange.arrivalEpochMillis = nowMillis;
        exchange.ifNoneMatch = request.ifNoneMatch;
        return exchange;
    }

    private long resolveDocument(PodRequest request, int originIndex) {
        long document = content.resolvePath(request.path);
        int pod = PodContent.getPod(document);
        boolean isOnOrigin = document != PodContent.NO_DOCUMENT
                && content.getLayout().getOriginIndex(pod) == originIndex
                && (request.authority == null || content.acceptsAuthority(pod, request.authority));
        return isOnOrigin ? document : PodContent.NO_DOCUMENT;
    }

    private int authenticateViewer(PodRequest request, long nowMillis) {
        if (request.authorization == null) {
            return PodContent.ANONYMOUS;
        }
        if (request.dpopProof == null) {
            return authenticator.authenticateBearer(request.authorization, nowMillis);
        }
        String scheme = content.getLayout().usesTls() ? "https://" : "http://";
        String urlWithoutQuery =
                scheme + request.authority + request.path.toString().split("\\?", 2)[0];
        return authenticator.authenticateDpop(
                request.authorization, request.dpopProof.toString(), urlWithoutQuery, nowMillis);
    }

    private PodHealth getHealth(long document, long nowMillis) {
        if (document == PodContent.NO_DOCUMENT) {
            return PodHealth.WORKING;
        }
        int pod = PodContent.getPod(document);
        PodHealth override = healthOverrides.isEmpty() ? null : healthOverrides.get(pod);
        return override != null ? override : content.getHealth(pod, nowMillis);
    }

    private void runTick() {
        long nowMicros = MonotonicClock.getEpochMicros();
        stalls.recordTick(nowMicros);
        wheel.releaseDueExchanges(nowMicros, this::answerExchange);
        writer.continueTransfers(nowMicros);
        while (!unflushedConnections.isEmpty()) {
            unflushedConnections.remove().flushOutput();
        }
    }

    /** An exception must not escape, because it would cancel all later ticks. */
    private void answerExchange(Exchange exchange) {
        int status = RequestRecorder.NO_STATUS;
        try {
            status = writer.writeResponse(exchange);
        } catch (RuntimeException e) {
            LOGGER.error("Cannot write the response for document key {}", exchange.document, e);
            exchange.connection.channel.close();
        }
        finishExchange(exchange, status);
    }

    private void finishExchange(Exchange exchange, int status) {
        recorder.recordStatus(status);
        if (requestLog != null) {
            requestLog.appendEntry(exchange.arrivalMicros, exchange.document, exchange.viewer, status);
        }
        exchangePool.push(exchange);
    }
}
