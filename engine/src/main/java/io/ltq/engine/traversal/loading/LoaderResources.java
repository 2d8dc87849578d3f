package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.engine.rdf.jsonld.SharedContexts;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.TimeSource;

/** What the document loaders of all queries on a node share. */
public record LoaderResources(
        DocumentFetcher fetcher,
        BodyBudget bodyBudget,
        ParserPool parserPool,
        ExpansionPermits permits,
        PreloadedContexts jsonLdContexts,
        SharedContexts sharedContexts,
        TimeSource timeSource) {
    public LoaderResources withFetcher(DocumentFetcher newFetcher) {
        return new LoaderResources(
                newFetcher, bodyBudget, parserPool, permits, jsonLdContexts, sharedContexts, timeSource);
    }
}
