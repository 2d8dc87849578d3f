/** HTTP mechanics that all endpoints share: request bodies, parameters, problems, streaming and forwarding. */
@NullMarked
package io.ltq.server.http;

import org.jspecify.annotations.NullMarked;
