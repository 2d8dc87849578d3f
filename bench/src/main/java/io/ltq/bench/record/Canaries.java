package io.ltq.bench.record;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Detects leaks without a manifest: the simulator marks each viewer-dependent text with the viewer who fetched it. */
public final class Canaries {
    private Canaries() {}

    /** Returns a user other than {@code viewer} whose text occurs in {@code event}. */
    public static OptionalInt findForeignViewer(QueryEvent event, int viewer) {
        return listRows(event).stream()
                .flatMap(row -> row.values().stream())
                .filter(term -> term.type().equals(RdfTerm.LITERAL))
                .flatMapToInt(term -> World.findCanaryViewer(term.value()).stream())
                .filter(canaryViewer -> canaryViewer != viewer)
                .findFirst();
    }

    private static List<Map<String, RdfTerm>> listRows(QueryEvent event) {
        if (event instanceof QueryEvent.Row row) {
            return List.of(row.bindings());
        }
        return event instanceof QueryEvent.Preview preview ? preview.rows() : List.of();
    }
}
