# Tests of tokens that are no JWTs can saturate a shared pod

**Found by** an independent test of the fixes, run by a model: `credentials-token-probes-saturate-shared-pod`. [The first fix for such tokens](opaque-token-expiry.md#failed-attempt-probing) caused it.

**Symptom.** Seven users a second read one private document of a shared pod, and meet a dead link. The pod gets 281 requests instead of 140, and 78 and 98 of 140 queries are `partial` after 10 s. 0.2.0 completes all.

**Cause.** Each query reads that document again after the 404. The request carries the user's token, so users cannot share it.

**Fix.** The probe is gone, since the caller now [states the expiry](opaque-token-expiry.md).
