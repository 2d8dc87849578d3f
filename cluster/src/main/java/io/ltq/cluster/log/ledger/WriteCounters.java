package io.ltq.cluster.log.ledger;

import java.util.concurrent.atomic.LongAdder;

/** The totals of all ledgers that one node has written. Thread-safe. */
public record WriteCounters(LongAdder records, LongAdder bytes, LongAdder entries, LongAdder failedLedgers) {
    public WriteCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }
}
