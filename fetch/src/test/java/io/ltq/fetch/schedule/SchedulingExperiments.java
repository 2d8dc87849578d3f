package io.ltq.fetch.schedule;

import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Prints the simulated-clock figures of journal/hedging.md and journal/hot-pods.md. */
public final class SchedulingExperiments {
    private static final int QUERY_COUNT = 20;
    private static final int FRIEND_COUNT = 300;
    /** The documents that each document of a level links to: profile, post list, posts, reactions, their authors. */
    private static final int[] FAN_OUT = {1, 4, 3, 1, 0};

    private record OpenDocument(Demand demand, String path, int level) {}

    private SchedulingExperiments() {}

    public static void main(String[] arguments) {
        for (int seed = 1; seed <= 3; seed++) {
            for (int stalledPercent : new int[] {0, 5}) {
                for (int hedgeDelayMs : new int[] {0, 300, 450}) {
                    measureHedging(seed, stalledPercent, hedgeDelayMs);
                }
            }
            measurePacing(seed, 1, 380);
            measurePacing(seed, 4, 380);
            measurePacing(seed, 1, 1);
        }
    }

    private static void measureHedging(int seed, int stalledPercent, int hedgeDelayMs) {
        SimulatedPods pods = new SimulatedPods(seed, Duration.ofMillis(hedgeDelayMs));
        pods.responder = arrival -> {
            boolean stalled = Integer.parseInt(arrival.path().split("/", -1)[1]) % 100 < stalledPercent;
            int delayMs = pods.random.nextInt(100) == 0 ? pods.random.nextInt(400, 2500) : pods.random.nextInt(20, 400);
            return Reply.of(200, stalled ? SimulatedPods.NEVER : delayMs, "cache-control", "no-store");
        };
        long documentCount = 0;
        long endMs = 0;
        long mostlyReadMs = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            long startMs = pods.nowMs;
            List<Demand> ended = traverseHomepage(pods);
            List<Demand> read = ended.stream().filter(Demand::isRead).toList();
            documentCount += ended.size();
            endMs += pods.nowMs - startMs;
            mostlyReadMs += read.get(read.size() * 9 / 10).endMs - startMs;
        }
        System.out.printf(
                "seed %d, %d%% stalled, hedge %d ms: 90%% read %d ms, end %d ms, %d documents, %.3f requests each%n",
                seed,
                stalledPercent,
                hedgeDelayMs,
                mostlyReadMs / QUERY_COUNT,
                endMs / QUERY_COUNT,
                documentCount / QUERY_COUNT,
                pods.arrivals.size() / (double) documentCount);
    }

    /** Returns the documents in the order of their results. */
    private static List<Demand> traverseHomepage(SimulatedPods pods) {
        List<Demand> ended = new ArrayList<>();
        Queue<OpenDocument> open = new ArrayDeque<>();
        for (int friend = 0; friend < FRIEND_COUNT; friend++) {
            open.add(requestDocument(pods, drawPodPath(pods), 0));
        }
        while (!open.isEmpty()) {
            pods.runFor(2);
            for (int remaining = open.size(); remaining > 0; remaining--) {
                OpenDocument document = open.remove();
                if (document.demand().result == null) {
                    open.add(document);
                    continue;
                }
                ended.add(document.demand());
                for (int link = 0; document.demand().isRead() && link < FAN_OUT[document.level()]; link++) {
                    open.add(requestDocument(
                            pods,
                            document.level() == 2 ? drawPodPath(pods) : document.path() + link,
                            document.level() + 1));
                }
            }
        }
        return ended;
    }

    private static String drawPodPath(SimulatedPods pods) {
        return "/" + pods.random.nextInt(2_000_000) + "/";
    }

    private static OpenDocument requestDocument(SimulatedPods pods, String path, int level) {
        return new OpenDocument(
                pods.requestDocuments("anonymous", List.of(path)).get(0), path, level);
    }

    private static void measurePacing(int seed, int documentCount, int jitterMs) {
        SimulatedPods pods = new SimulatedPods(seed, Duration.ZERO);
        pods.responder = arrival -> Reply.of(200, 20 + pods.random.nextInt(jitterMs));
        List<List<Demand>> queries = new ArrayList<>();
        while (pods.nowMs < 30_000) {
            queries.add(pods.requestDocuments("user" + pods.nowMs, "/celebrity/", documentCount));
            pods.runFor(1);
        }
        pods.runFor(5000);
        long[] waitsMs = queries.stream()
                .mapToLong(query ->
                        query.stream().mapToLong(Demand::getWaitMs).max().orElseThrow())
                .sorted()
                .toArray();
        System.out.printf(
                "seed %d, %d documents, %d ms jitter: median wait %d ms, p90 %d ms, %d requests%n",
                seed,
                documentCount,
                jitterMs,
                waitsMs[waitsMs.length / 2],
                waitsMs[waitsMs.length * 9 / 10],
                pods.arrivals.size());
    }
}
