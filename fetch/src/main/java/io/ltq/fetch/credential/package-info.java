/** Turns a user's credential into request headers: bearer tokens, DPoP proofs and client credentials. */
@NullMarked
package io.ltq.fetch.credential;

import org.jspecify.annotations.NullMarked;
