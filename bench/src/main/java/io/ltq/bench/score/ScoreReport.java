package io.ltq.bench.score;

import io.ltq.api.WireNamed;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats a score for a terminal. */
public final class ScoreReport {
    private static final int MAX_LISTED_PAUSE_COUNT = 5;

    private ScoreReport() {}

    public static String formatReport(RunScore score) {
        try (Formatter text = new Formatter(Locale.ROOT)) {
            appendLoad(score, text);
            appendResources(score, text);
            appendLatencies(score, text);
            text.format("%s", formatBounds(score.getBounds()));
            String verdict = score.isWithinBounds() ? "WITHIN BOUNDS" : "OUTSIDE BOUNDS";
            return text.format(
                            "%s at %.1f queries/s",
                            score.isVoid() ? "VOID: a generator or simulator was too slow" : verdict,
                            score.load().achievedRate())
                    .toString();
        }
    }

    /** Returns one line for each bound. */
    public static String formatBounds(List<RunScore.Bound> bounds) {
        return bounds.stream()
                .map(bound -> String.format(
                        Locale.ROOT,
                        "  %-5s%-28s%9.3f %s %s%n",
                        bound.isMet() ? "ok" : "FAIL",
                        bound.name(),
                        bound.value(),
                        bound.isMinimum() ? ">=" : "<=",
                        bound.limit()))
                .collect(Collectors.joining());
    }

    private static void appendLoad(RunScore score, Formatter text) {
        RunScore.Load load = score.load();
        text.format(
                "World      %,d pods, seed %d, variants %s%s%n",
                score.world().podCount(),
                score.world().seed(),
                score.world().variants(),
                score.world().followLimit() == 0
                        ? ""
                        : ", reduced to " + score.world().followLimit() + " follows");
        text.format(
                "Load       %.1f/s offered for %.0f s under the rule %s (load seed %d); generator lag p99 %.0f ms, max %.0f ms%n",
                load.offeredRate(),
                load.durationSeconds(),
                load.rule().getWireName(),
                load.loadSeed(),
                load.generatorLagMillis().p99(),
                load.generatorLagMillis().max());
        text.format("Queries    %s%n", formatCounts(load.queryCounts(), "%,d"));
        if (!load.batchQueryCounts().isEmpty()) {
            text.format("Batch      %s%n", formatCounts(load.batchQueryCounts(), "%,d"));
        }
        if (load.busyReplyMillis().count() > 0) {
            text.format(
                    "Busy       reply after p50 %.0f ms, p99 %.0f ms%n",
                    load.busyReplyMillis().p50(), load.busyReplyMillis().p99());
        }
        text.format(
                "Documents  %,.0f read per query, of %,.0f URLs; not read: %s%n",
                load.documentsPerQuery(), load.urlsPerQuery(), formatCounts(load.reasonsPerQuery(), "%.1f"));
        text.format(
                "Coverage   %,d of %,d readable documents in %,d manifests%n",
                score.coverage().readCount(),
                score.coverage().readableCount(),
                score.coverage().queryCount());
    }

    private static void appendResources(RunScore score, Formatter text) {
        RunScore.Cpu cpu = score.cpu();
        RunScore.Pods pods = score.pods();
        text.format(
                "Engine     %.1f us of CPU per document: %,.0f documents/s on %.2f cores (%d nodes, %d coordinators)%n",
                cpu.microsPerDocument(),
                cpu.documentsPerSecond(),
                cpu.engineCores(),
                cpu.nodeCount(),
                cpu.coordinatorCount());
        text.format(
                "Pods       %,.1f requests per query, %.1f%% cache hits; %s, requests %s%n",
                pods.requestsPerQuery(),
                100 * pods.cacheHitShare(),
                pods.tls() ? "TLS" : "plain",
                pods.requestsByProtocol());
        text.format(
                "Harness    simulator %.2f cores, generator %.2f cores%n", cpu.simulatorCores(), cpu.generatorCores());
        score.pauses().stream()
                .limit(MAX_LISTED_PAUSE_COUNT)
                .forEach(pause -> text.format(
                        "Pause      %,d ms from second %.1f: %s%n",
                        pause.durationMillis(), (double) pause.startMillis() / 1_000, pause.process()));
        RunScore.Fault fault = score.fault();
        if (fault != null) {
            text.format("Fault      %,d queries running, %,d resumed%n", fault.runningCount(), fault.resumedCount());
        }
    }

    private static void appendLatencies(RunScore score, Formatter text) {
        text.format(
                "%n  %-24s%8s%9s%9s%14s%11s%11s%n",
                "", "queries", "p50 ms", "p99 ms", "floor p50 ms", "ratio p50", "ratio p99");
        score.latencies()
                .forEach((milestone, latency) -> text.format(
                        "  %-24s%,8d%9.0f%9.0f%14.0f%11.2f%11.2f%n",
                        milestone.getDescription(),
                        latency.ratio().count(),
                        latency.observedMillis().p50(),
                        latency.observedMillis().p99(),
                        latency.floorMillis().p50(),
                        latency.ratio().p50(),
                        latency.ratio().p99()));
        text.format("%n");
    }

    private static String formatCounts(Map<? extends WireNamed, ?> counts, String numberFormat) {
        return counts.isEmpty()
                ? "none"
                : counts.entrySet().stream()
                        .map(entry -> String.format(Locale.ROOT, numberFormat, entry.getValue()) + " "
                                + entry.getKey().getWireName())
                        .collect(Collectors.joining(", "));
    }
}
