/** Pod identity: URL normalization, pod patterns and origin lists. */
@NullMarked
package io.ltq.fetch.pod;

import org.jspecify.annotations.NullMarked;
