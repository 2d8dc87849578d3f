/** Serves pods over HTTP/1.1 and HTTP/2. Each origin, and so each pod, belongs to one event loop. */
@NullMarked
package io.ltq.simulator.http;

import org.jspecify.annotations.NullMarked;
