/**
 * An HTTP/1.1 and HTTP/2 client for one event loop that asks for permission before each socket write.
 *
 * <ul>
 *   <li>A request must not reach its pod long after that permission. So connections close with a reset, which discards
 *       unsent data, and TCP_USER_TIMEOUT ends retransmission even while the process is paused. See
 *       journal/pod-permits.md.
 *   <li>A timeout must be the pod's. So it needs evidence that the request has arrived and no response is in transit,
 *       or that the whole server hangs. See journal/fetch-timeouts.md.
 *   <li>A request fails only for what it causes. One that the server did not process, or that was lost with a shared
 *       connection, is repeated. See journal/http-bystanders.md.
 * </ul>
 */
@NullMarked
package io.ltq.fetch.http;

import org.jspecify.annotations.NullMarked;
