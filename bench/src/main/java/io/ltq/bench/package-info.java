/** The commands {@code ltq bench} and {@code ltq verify}. */
@NullMarked
package io.ltq.bench;

import org.jspecify.annotations.NullMarked;
