package io.ltq.bench.load;

import io.ltq.api.Reachability;
import io.ltq.api.WireNamed;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.visit.Visit;
import io.ltq.simulator.world.QueryShape;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The load that all generators of a run offer together.
 *
 * @param rate the mean number of arrivals per second
 * @param batchRate the mean number of further arrivals per second, which are batch queries of the reference mix
 * @param sampleSize the expected number of measured queries whose rows and manifest are recorded
 * @param shape the only query to send; null for the reference mix. An arrival of {@code FEED} is a whole {@link Visit}
 * @param rule {@code query}, which is left to the engine's default, or {@code demand}
 * @param traceCount the most late queries that are traced
 */
public record LoadPlan(
        double rate,
        double batchRate,
        Duration warmup,
        Duration duration,
        int sampleSize,
        long seed,
        @Nullable QueryShape shape,
        CredentialType credentialType,
        Reachability.Rule rule,
        int traceCount) {

    /** The credential that the engine presents to pods. */
    public enum CredentialType implements WireNamed {
        BEARER,
        DPOP,
        CLIENT_CREDENTIALS
    }

    public LoadPlan {
        if (!(rate > 0 && rate <= 100_000)) {
            throw new IllegalArgumentException("rate must be in (0, 100000], got " + rate);
        }
        if (!(batchRate >= 0 && batchRate <= 100_000)) {
            throw new IllegalArgumentException("batchRate must be in [0, 100000], got " + batchRate);
        }
        if (warmup.isNegative() || duration.toSeconds() < 1) {
            throw new IllegalArgumentException("warmup must be at least 0 s and duration at least 1 s, got "
                    + warmup.toSeconds() + " s and " + duration.toSeconds() + " s");
        }
        if (sampleSize < 0 || traceCount < 0) {
            throw new IllegalArgumentException(
                    "sampleSize and traceCount must not be negative, got " + sampleSize + " and " + traceCount);
        }
        if (rule != Reachability.Rule.QUERY && rule != Reachability.Rule.DEMAND) {
            throw new IllegalArgumentException("rule must be query or demand, got " + rule.getWireName());
        }
    }

    TimeRange getMeasuredRange(long startEpochMillis) {
        long measuredStart = startEpochMillis + warmup.toMillis();
        return new TimeRange(measuredStart, measuredStart + duration.toMillis());
    }

    /**
     * Returns the share of {@code rate} that is offered {@code elapsedMillis} after the start. It rises linearly over
     * the first half of the warm-up, because at the full rate the query threads of a cold JVM starve its compiler.
     */
    double getRampShare(long elapsedMillis) {
        return warmup.isZero() ? 1 : Math.min(1, 2.0 * (double) elapsedMillis / (double) warmup.toMillis());
    }

    double getSampleProbability() {
        double queryRate = batchRate + (isVisitLoad() ? rate * Visit.QUERY_COUNT : rate);
        return sampleSize / (queryRate * (double) duration.toSeconds());
    }

    boolean isVisitLoad() {
        return shape == QueryShape.FEED;
    }
}
