/** Detects congestion of pod servers and of the paths to them, and limits connections accordingly. Does no I/O. */
@NullMarked
package io.ltq.fetch.http.congestion;

import org.jspecify.annotations.NullMarked;
