package io.ltq.engine.rdf;

/** A response body to parse; {@code url} is its base IRI and the scope of its blank nodes. */
public record SourceDocument(String url, String contentType, byte[] body) {}
