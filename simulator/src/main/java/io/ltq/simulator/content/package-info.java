/** What a simulator serves, independent of how it is generated and of the protocol that carries it. */
@NullMarked
package io.ltq.simulator.content;

import org.jspecify.annotations.NullMarked;
