/** Maps a request's bearer token to a user or an operator. */
@NullMarked
package io.ltq.server.auth;

import org.jspecify.annotations.NullMarked;
