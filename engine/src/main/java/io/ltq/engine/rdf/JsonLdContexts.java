package io.ltq.engine.rdf;

import org.jspecify.annotations.Nullable;

/** The remote JSON-LD contexts that a query has fetched. Parsers never fetch anything themselves. */
@FunctionalInterface
public interface JsonLdContexts {
    JsonLdContexts EMPTY = url -> null;

    /** Returns the body of the context that a {@link ParseResult.NeedsContext} named {@code url}, or null. */
    byte @Nullable [] findBody(String url);
}
