package io.ltq.simulator.world;

import io.ltq.simulator.content.OriginLayout;

/** The JSON form of a world, from which the simulator, the load generator and the checker compute the same documents. */
public record WorldDescriptor(WorldSettings settings, OriginLayout layout) {
    public WorldDescriptor {
        if (settings == null || layout == null) {
            throw new IllegalArgumentException("a world descriptor requires the fields settings and layout");
        }
    }
}
