/** An HTTP/1.1 and HTTP/2 client for one event loop that asks for permission before each socket write. */
@NullMarked
package io.ltq.fetch.http;

import org.jspecify.annotations.NullMarked;
