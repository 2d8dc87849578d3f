package io.ltq.api;

/**
 * The SPARQL query form. A true ASK yields one row without bindings and a false one no row. CONSTRUCT and DESCRIBE
 * yield one row per distinct triple, with the variables {@code subject}, {@code predicate} and {@code object}.
 */
public enum QueryForm implements WireNamed {
    SELECT,
    ASK,
    CONSTRUCT,
    DESCRIBE
}
