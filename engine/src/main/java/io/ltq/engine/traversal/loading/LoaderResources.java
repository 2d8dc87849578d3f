package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.DocumentIndexCache;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.TimeSource;

/** What the document loaders of all queries on a node share. */
public record LoaderResources(
        DocumentFetcher fetcher, DocumentIndexCache indexCache, ExpansionPermits permits, TimeSource timeSource) {}
