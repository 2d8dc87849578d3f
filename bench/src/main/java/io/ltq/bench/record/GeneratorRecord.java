package io.ltq.bench.record;

import io.ltq.api.Reachability;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.record.Stall;
import io.ltq.simulator.world.AddedPost;
import io.ltq.simulator.world.WorldDescriptor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one generator process offered and measured, besides its queries.
 *
 * @param measuredRange the arrivals that are scored; the warm-up precedes it
 * @param offeredRate the queries per second of all generators together
 * @param counters one series per process
 * @param podReport what the pods received during the whole run; only the first generator fetches it
 * @param clockSkewMillis bounds the difference between the clocks of this generator, the nodes and the simulators
 * @param rule null in a record that an earlier version wrote, as are the following components
 * @param queryCount the number of records in this generator's query file
 * @param loadMillis how long this generator's queries took, all of which the pods' report must cover
 * @param addedPosts all that the simulators had when this generator finished
 */
public record GeneratorRecord(
        WorldDescriptor world,
        TimeRange measuredRange,
        double offeredRate,
        long loadSeed,
        int generatorIndex,
        int generatorCount,
        Map<Counter, List<CounterSeries>> counters,
        @Nullable SimulatorReport podReport,
        @Nullable Long clockSkewMillis,
        Reachability.@Nullable Rule rule,
        @Nullable List<Stall> stalls,
        @Nullable Long queryCount,
        @Nullable Long loadMillis,
        @Nullable List<AddedPost> addedPosts) {}
