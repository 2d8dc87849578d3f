/** The Java client of a cluster. Start at {@link io.ltq.api.client.LtqClient}. */
@NullMarked
package io.ltq.api.client;

import org.jspecify.annotations.NullMarked;
