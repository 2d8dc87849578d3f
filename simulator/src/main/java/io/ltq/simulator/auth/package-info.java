/** The token issuer, and the validation of bearer tokens and DPoP proofs by pods. */
@NullMarked
package io.ltq.simulator.auth;

import org.jspecify.annotations.NullMarked;
