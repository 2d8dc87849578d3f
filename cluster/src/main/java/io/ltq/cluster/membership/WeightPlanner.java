package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lowers the weight of members whose queueing delay stays well above the median, and restores it slowly. Every query
 * needs every owner, so the slowest one bounds the cluster's rate. All changes of a round share one handover. Confined to
 * the membership thread.
 */
final class WeightPlanner {
    /** Longer than a handover, so that a round sees the effect of the previous one. */
    private static final int SAMPLES_PER_ROUND = 15;

    /** The first samples of a round precede the switch of owners. */
    private static final int IGNORED_SAMPLE_COUNT = 5;

    private static final int DECISIVE_SAMPLE_COUNT = 8;
    private static final int ROUNDS_BEFORE_INCREASE = 4;

    /** Added to both terms of a ratio, because smaller delays are harmless. */
    private static final Duration BASE_DELAY = Duration.ofMillis(5);

    private static final double SLOW_RATIO = 1.75;
    private static final double NORMAL_RATIO = 1.25;
    private static final int MIN_WEIGHT = 25;
    private static final int WEIGHT_DECREMENT = 25;
    private static final int WEIGHT_INCREMENT = 10;

    private static final class History {
        int slowSampleCount;
        int normalSampleCount;
        int normalRoundCount;
    }

    private final Map<Member, History> histories = new HashMap<>();
    private final Map<Integer, Integer> weightsById = new HashMap<>();
    private int sampleCount;

    /** Takes one sample of the members' delays; expected once per second. */
    void recordDelays(ClusterView view, Map<Member, Duration> delays) {
        if (++sampleCount > IGNORED_SAMPLE_COUNT && !delays.isEmpty()) {
            classifyDelays(delays);
        }
        if (sampleCount == SAMPLES_PER_ROUND) {
            sampleCount = 0;
            histories.keySet().removeIf(member -> view.findRegistration(member) == null);
            weightsById.clear();
            view.listRegistrations().forEach(member -> weightsById.put(member.id(), finishRound(member)));
        }
    }

    /** Returns {@code view} with a handover to the weights of the last round, unless it has them already. */
    ClusterView planWeights(ClusterView view) {
        return view.withFutureWeights(weightsById);
    }

    private void classifyDelays(Map<Member, Duration> delays) {
        List<Duration> sortedDelays = delays.values().stream().sorted().toList();
        double medianNanos = (double)
                sortedDelays.get((sortedDelays.size() - 1) / 2).plus(BASE_DELAY).toNanos();
        delays.forEach((member, delay) -> {
            double ratio = (double) delay.plus(BASE_DELAY).toNanos() / medianNanos;
            History history = getHistory(member);
            history.slowSampleCount += ratio > SLOW_RATIO ? 1 : 0;
            history.normalSampleCount += ratio < NORMAL_RATIO ? 1 : 0;
        });
    }

    /** Returns the member's next weight. */
    private int finishRound(Registration member) {
        History history = getHistory(member.member());
        boolean slow = history.slowSampleCount >= DECISIVE_SAMPLE_COUNT;
        history.normalRoundCount =
                history.normalSampleCount >= DECISIVE_SAMPLE_COUNT ? history.normalRoundCount + 1 : 0;
        history.slowSampleCount = 0;
        history.normalSampleCount = 0;
        if (history.normalRoundCount == ROUNDS_BEFORE_INCREASE) {
            history.normalRoundCount = 0;
            return Math.min(Registration.FULL_WEIGHT, member.weight() + WEIGHT_INCREMENT);
        }
        return slow ? Math.max(MIN_WEIGHT, member.weight() - WEIGHT_DECREMENT) : member.futureWeight();
    }

    private History getHistory(Member member) {
        return histories.computeIfAbsent(member, key -> new History());
    }
}
