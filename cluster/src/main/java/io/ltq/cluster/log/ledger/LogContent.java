package io.ltq.cluster.log.ledger;

import java.util.List;

/** The records of one log, and the time on the cluster clock at which the last was written. */
public record LogContent(List<byte[]> records, long timestampMillis) {}
