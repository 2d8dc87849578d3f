package io.ltq.bench.load;

import io.ltq.bench.record.Counter;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.record.SimulatorReport;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the cumulative counters of one process. */
public interface CounterProbe {
    Map<Counter, Long> readCounters() throws IOException;

    /** Reads the CPU time of a process on this machine from the operating system. */
    static CounterProbe ofProcess(Counter counter, long pid) {
        return () -> {
            Duration cpuTime = ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("process " + pid + " is not running"));
            return Map.of(counter, cpuTime.toNanos() / 1_000);
        };
    }

    /** Reads the CPU time of a process on any machine from its {@code /metrics}. */
    static CounterProbe ofMetrics(Counter counter, URI server) {
        Pattern cpuTime = Pattern.compile("(?m)^process_cpu_time_ns_total(?:\\{.*})? (\\S+)");
        URI url = server.resolve("/metrics");
        int timeoutMillis = 2_000;
        return () -> {
            URLConnection connection = url.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(timeoutMillis);
            connection.setReadTimeout(timeoutMillis);
            try (InputStream body = connection.getInputStream()) {
                Matcher matcher = cpuTime.matcher(new String(body.readAllBytes(), StandardCharsets.UTF_8));
                if (!matcher.find()) {
                    throw new IOException("no process_cpu_time_ns_total");
                }
                return Map.of(counter, (long) (Double.parseDouble(matcher.group(1)) / 1_000));
            } catch (IOException exception) {
                throw new IOException(url + ": " + exception.getMessage(), exception);
            }
        };
    }

    static CounterProbe ofSimulator(String controlUrl) {
        ControlClient client = new ControlClient(List.of(controlUrl));
        return () -> {
            SimulatorReport report = client.fetchReport();
            SimulatorReport.ProcessLoad load = report.processes().get(0);
            Map<String, Long> responses = report.responsesByStatus();
            return Map.of(
                    Counter.POD_REQUESTS,
                    report.requestCount(),
                    Counter.POD_DOCUMENT_RESPONSES,
                    responses.getOrDefault("200", 0L) + responses.getOrDefault("304", 0L),
                    Counter.SIMULATOR_CPU_MICROS,
                    load.cpuMillis() * 1_000,
                    Counter.SIMULATOR_BUSIEST_LOOP_CPU_MICROS,
                    load.busiestLoopCpuMillis() * 1_000);
        };
    }
}
