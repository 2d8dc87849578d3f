/** Mutual TLS and the identity check on connections to bookies. */
@NullMarked
package io.ltq.cluster.log.security;

import org.jspecify.annotations.NullMarked;
