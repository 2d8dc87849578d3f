package io.ltq.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every URL that an ended query's rule reached. The query's rows are its answer over the entries that were read. */
public record Manifest(
        String id,
        Completeness status,
        int rowCount,
        String query,
        @Nullable Map<String, RdfTerm> parameters,
        List<String> seeds,
        Reachability reachability,
        @Nullable String required,
        List<ManifestEntry> documents) {}
