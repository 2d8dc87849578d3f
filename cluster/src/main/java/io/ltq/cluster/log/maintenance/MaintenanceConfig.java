package io.ltq.cluster.log.maintenance;

import io.ltq.engine.spi.TimeSource;
import java.time.Duration;

/**
 * The parameters of retention and repair.
 *
 * @param absenceTimeout how long a node may be unregistered before its ledgers are closed and its copies replaced
 */
public record MaintenanceConfig(int copyCount, Duration retention, Duration absenceTimeout, TimeSource clock) {}
