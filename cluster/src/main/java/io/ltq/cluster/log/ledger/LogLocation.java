package io.ltq.cluster.log.ledger;

/** Where a log is stored; {@code slot} numbers the logs of the ledger from 0. */
public record LogLocation(long ledgerId, int slot) {}
