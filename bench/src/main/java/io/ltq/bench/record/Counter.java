package io.ltq.bench.record;

import io.ltq.api.WireNamed;

/** A cumulative quantity that is sampled per process during a run. */
public enum Counter implements WireNamed {
    NODE_CPU_MICROS,
    COORDINATOR_CPU_MICROS,
    GENERATOR_CPU_MICROS,
    SIMULATOR_CPU_MICROS,
    SIMULATOR_BUSIEST_LOOP_CPU_MICROS,
    POD_REQUESTS,
    /** The responses with status 200 or 304. */
    POD_DOCUMENT_RESPONSES
}
