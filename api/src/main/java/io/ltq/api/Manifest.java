package io.ltq.api;

import java.util.List;

/** Every URL that an ended query's rule reached. The query's rows are its answer over the entries that were read. */
public record Manifest(
        String id,
        Completeness status,
        int rowCount,
        String query,
        List<String> seeds,
        Reachability reachability,
        List<ManifestEntry> documents) {}
