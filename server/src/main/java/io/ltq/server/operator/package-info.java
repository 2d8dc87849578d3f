/** The endpoints for operators and monitoring systems. */
@NullMarked
package io.ltq.server.operator;

import org.jspecify.annotations.NullMarked;
