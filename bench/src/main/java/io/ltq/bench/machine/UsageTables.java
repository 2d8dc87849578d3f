package io.ltq.bench.machine;

import static java.util.Comparator.comparingDouble;

import io.ltq.bench.score.Distribution;
import io.ltq.bench.score.MarkdownTable;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The tables that compare the processes of one role. */
record UsageTables(List<ProcessUsage> processes) {
    /** Threads with a smaller share of their process's CPU time and of its switches are summed up in one row. */
    private static final double MIN_THREAD_SHARE = 0.02;

    private static final int MAX_LISTED_PROCESS_COUNT = 5;

    double computeMean(ToDoubleFunction<ProcessUsage> rate) {
        return processes.stream().mapToDouble(rate).average().orElse(Double.NaN);
    }

    String formatResourceTable() {
        MarkdownTable table = new MarkdownTable("", "Mean", "Median", "p90", "Maximum");
        addRow(table, "Cores", ProcessUsage::coreCount);
        addRow(table, "Computing in user space", usage -> usage.getRate(ProcCounters.USER));
        addRow(table, "Kernel: sending, receiving, switching", usage -> usage.getRate(ProcCounters.KERNEL));
        addRow(table, "Waiting for the disk", usage -> usage.getRate(ProcCounters.DISK_WAIT));
        addRow(table, "Stolen by the host", usage -> usage.getRate(ProcCounters.STOLEN));
        addRow(table, "Idle", usage -> usage.getRate(ProcCounters.IDLE));
        addRow(
                table,
                "Of the busy cores: the process in user space",
                usage -> usage.getRate(ProcCounters.PROCESS_USER));
        addRow(
                table,
                "Of the busy cores: the process in the kernel",
                usage -> usage.getRate(ProcCounters.PROCESS_KERNEL));
        addRow(table, "Of the busy cores: all else", UsageTables::computeForeignCores);
        addRow(table, "The process writes to disk, MB/s", usage -> usage.getRate(ProcCounters.WRITTEN_BYTES) / 1e6);
        addRow(table, "The machine sends, MB/s", usage -> usage.getRate(ProcCounters.SENT_BYTES) / 1e6);
        addRow(table, "The machine receives, MB/s", usage -> usage.getRate(ProcCounters.RECEIVED_BYTES) / 1e6);
        addRow(table, "The machine sends, packets/ms", usage -> usage.getRate(ProcCounters.SENT_PACKETS) / 1e3);
        addRow(table, "The machine receives, packets/ms", usage -> usage.getRate(ProcCounters.RECEIVED_PACKETS) / 1e3);
        return table.formatTable();
    }

    /** {@code documentsPerSecond} is that of all processes together. */
    String formatThreadTable(double documentsPerSecond) {
        MarkdownTable table = new MarkdownTable(
                "Threads", "Running, cores", "Waiting for a core", "Switches per second", "CPU per document, us");
        ThreadRates total = new ThreadRates(
                computeMean(ProcessUsage::getProcessCores),
                computeMean(usage -> usage.sumRates(ProcCounters.RUNNABLE)),
                computeMean(usage -> usage.sumRates(ProcCounters.SWITCHES)));
        double microsPerCore = 1e6 * processes.size() / documentsPerSecond;
        ThreadRates other = total;
        for (String prefix : listThreadPrefixes()) {
            ThreadRates rates = computeThreadRates(prefix);
            if (rates.running >= MIN_THREAD_SHARE * total.running
                    || rates.switches >= MIN_THREAD_SHARE * total.switches) {
                rates.addRowTo(table, prefix, microsPerCore);
                other = other.subtractRates(rates);
            }
        }
        other.addRowTo(table, "other", microsPerCore);
        total.addRowTo(table, "all", microsPerCore);
        return table.formatTable();
    }

    /** Lists the processes whose cores were the least idle. */
    String formatBusiestTable() {
        MarkdownTable table = new MarkdownTable(
                "Least idle", "Idle", "The process", "All else", "Stolen", "Threads waiting for a core", "Sampled, s");
        processes.stream()
                .sorted(comparingDouble(usage -> usage.getRate(ProcCounters.IDLE) / usage.coreCount()))
                .limit(MAX_LISTED_PROCESS_COUNT)
                .forEach(usage -> table.addRow(
                        usage.name(),
                        "%.2f | %.2f | %.2f | %.2f | %.2f | %.0f",
                        usage.getRate(ProcCounters.IDLE),
                        usage.getProcessCores(),
                        computeForeignCores(usage),
                        usage.getRate(ProcCounters.STOLEN),
                        usage.sumRates(ProcCounters.RUNNABLE),
                        usage.sampledSeconds()));
        return table.formatTable();
    }

    private record ThreadRates(double running, double runnable, double switches) {
        ThreadRates subtractRates(ThreadRates rates) {
            return new ThreadRates(
                    Math.max(0, running - rates.running),
                    Math.max(0, runnable - rates.runnable),
                    Math.max(0, switches - rates.switches));
        }

        void addRowTo(MarkdownTable table, String title, double microsPerCore) {
            table.addRow(title, "%.3f | %.3f | %,.0f | %.1f", running, runnable, switches, running * microsPerCore);
        }
    }

    private ThreadRates computeThreadRates(String prefix) {
        return new ThreadRates(
                computeMean(usage -> usage.getRate(ProcCounters.RUNNING + prefix)),
                computeMean(usage -> usage.getRate(ProcCounters.RUNNABLE + prefix)),
                computeMean(usage -> usage.getRate(ProcCounters.SWITCHES + prefix)));
    }

    /** Returns the busiest first. */
    private List<String> listThreadPrefixes() {
        return processes.stream()
                .flatMap(usage -> usage.rates().keySet().stream())
                .filter(counter -> counter.startsWith(ProcCounters.RUNNING))
                .distinct()
                .map(counter -> counter.substring(ProcCounters.RUNNING.length()))
                .sorted(comparingDouble(prefix -> -computeThreadRates(prefix).running))
                .toList();
    }

    private void addRow(MarkdownTable table, String title, ToDoubleFunction<ProcessUsage> rate) {
        Distribution rates = Distribution.of(processes.stream().mapToDouble(rate));
        table.addRow(title, "%.2f | %.2f | %.2f | %.2f", computeMean(rate), rates.p50(), rates.p90(), rates.max());
    }

    private static double computeForeignCores(ProcessUsage usage) {
        return Math.max(
                0, usage.getRate(ProcCounters.USER) + usage.getRate(ProcCounters.KERNEL) - usage.getProcessCores());
    }
}
