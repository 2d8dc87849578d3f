package io.ltq.simulator.world;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.SeededHash;

/**
 * Which pods fail when. Each pod draws its health once a minute, at its own phase. The celebrity and the hub never
 * fail, because their failure would remove the load that they exist to cause. Immutable.
 */
final class FailureModel {
    private static final int PERIOD_MILLIS = 60_000;
    private static final double STALLED_SHARE = 0.05;
    private static final double UNREACHABLE_SHARE = 0.01;

    private final OriginLayout layout;
    private final long originEpochMillis;
    private final boolean isHealthy;
    private final boolean hasBrokenBodies;
    private final boolean hasHangingProvider;
    private final SeededHash phaseHash;
    private final SeededHash healthHash;

    FailureModel(WorldSettings settings, OriginLayout layout) {
        this.layout = layout;
        originEpochMillis = settings.failureOriginEpochMillis();
        isHealthy = settings.hasVariant(Variant.HEALTHY);
        hasBrokenBodies = settings.hasVariant(Variant.BROKEN_BODIES);
        hasHangingProvider = settings.hasVariant(Variant.HANGING_PROVIDER);
        phaseHash = new SeededHash(settings.seed(), "healthPhase");
        healthHash = new SeededHash(settings.seed(), "health");
    }

    PodHealth getHealth(int pod, long epochMillis) {
        if (hasHangingProvider && layout.getOriginIndex(pod) == layout.origins().size() - 1) {
            return PodHealth.STALLED;
        }
        if (isHealthy || pod == SocialGraph.CELEBRITY_POD || pod == SocialGraph.HUB_POD) {
            return PodHealth.WORKING;
        }
        long period =
                Math.floorDiv(epochMillis - originEpochMillis + phaseHash.getInt(pod, PERIOD_MILLIS), PERIOD_MILLIS);
        double fraction = healthHash.getFraction(pod, period);
        boolean failsInBody = hasBrokenBodies && (pod + period) % 2 == 0;
        if (fraction < STALLED_SHARE) {
            return failsInBody ? PodHealth.TRICKLING : PodHealth.STALLED;
        }
        if (fraction < STALLED_SHARE + UNREACHABLE_SHARE) {
            return failsInBody ? PodHealth.TRUNCATING : PodHealth.UNREACHABLE;
        }
        return PodHealth.WORKING;
    }
}
