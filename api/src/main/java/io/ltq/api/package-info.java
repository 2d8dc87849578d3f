/** The types of the HTTP API. Each maps to its JSON form through {@link io.ltq.api.Json}. */
@NullMarked
package io.ltq.api;

import org.jspecify.annotations.NullMarked;
