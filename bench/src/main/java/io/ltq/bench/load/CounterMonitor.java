package io.ltq.bench.load;

import io.ltq.bench.record.Counter;
import io.ltq.bench.record.CounterSeries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples each probe once a second, with a thread per probe so that a paused process delays no other sample. */
final class CounterMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CounterMonitor.class);

    private final List<Sampler> samplers;
    private final ScheduledExecutorService threads;

    CounterMonitor(List<CounterProbe> probes) {
        samplers = probes.stream().map(Sampler::new).toList();
        threads = Executors.newScheduledThreadPool(probes.size());
        samplers.forEach(sampler -> threads.scheduleWithFixedDelay(sampler::takeSample, 0, 1, TimeUnit.SECONDS));
    }

    /** Takes a last sample and returns one series per counter and process. */
    Map<Counter, List<CounterSeries>> finishSampling() {
        threads.shutdown();
        Map<Counter, List<CounterSeries>> series = new EnumMap<>(Counter.class);
        for (Sampler sampler : samplers) {
            sampler.takeSample();
            sampler.addSeriesTo(series);
        }
        return series;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static final class Sampler {
        private final CounterProbe probe;
        private final Map<Counter, List<CounterSeries.Sample>> samples = new EnumMap<>(Counter.class);
        private boolean isFailing;

        Sampler(CounterProbe probe) {
            this.probe = probe;
        }

        synchronized void takeSample() {
            try {
                probe.readCounters()
                        .forEach((counter, value) -> samples.computeIfAbsent(counter, key -> new ArrayList<>())
                                .add(new CounterSeries.Sample(System.currentTimeMillis(), value)));
                isFailing = false;
            } catch (IOException | UncheckedIOException exception) {
                if (!isFailing) {
                    LOG.warn("Cannot sample a process: {}", exception.getMessage());
                }
                isFailing = true;
            }
        }

        synchronized void addSeriesTo(Map<Counter, List<CounterSeries>> series) {
            samples.forEach((counter, values) -> series.computeIfAbsent(counter, key -> new ArrayList<>())
                    .add(new CounterSeries(List.copyOf(values))));
        }
    }
}
