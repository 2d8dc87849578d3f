package io.ltq.bench.tail;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.world.World;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks the simulators for the recent requests at some pods. Thread-safe.
 *
 * @param clockOffsets returns how many milliseconds the clock behind a control URL is ahead of this process's
 */
public record ArrivalSource(World world, ToLongFunction<URI> clockOffsets) {
    /** Returns the arrivals at the pods of {@code urls}, with their times by this process's clock. */
    public List<Arrival> fetchArrivals(Stream<String> urls, long startEpochMillis) {
        ControlClient simulators = new ControlClient(world.getLayout().controlUrls());
        Map<Integer, List<Integer>> podsByProcess = urls.map(world::resolveUrl)
                .filter(document -> document != PodContent.NO_DOCUMENT)
                .map(PodContent::getPod)
                .distinct()
                .collect(Collectors.groupingBy(world.getLayout()::getProcessIndex));
        List<Arrival> arrivals = new ArrayList<>();
        podsByProcess.forEach((processIndex, pods) -> {
            long offsetMillis = clockOffsets.applyAsLong(
                    URI.create(world.getLayout().controlUrls().get(processIndex)));
            for (Arrival arrival : simulators.fetchArrivals(
                    processIndex, new Arrival.Selection(pods, startEpochMillis + offsetMillis))) {
                arrivals.add(new Arrival(
                        arrival.epochMillis() - offsetMillis,
                        arrival.document(),
                        arrival.user(),
                        arrival.senderHost()));
            }
        });
        return arrivals;
    }
}
