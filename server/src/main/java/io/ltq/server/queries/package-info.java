/** The endpoints under {@code /v1/queries}. */
@NullMarked
package io.ltq.server.queries;

import org.jspecify.annotations.NullMarked;
