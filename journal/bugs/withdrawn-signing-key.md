# A withdrawn signing key worked for as long as its issuer failed

**Found by:** An independent test of the guards, run by a model. Script: `guards-withdrawn-key-accepted`.

**Symptom:** While the issuer answered 503, tokens signed with a key that it had withdrawn read private rows long after
the five minutes that the manual states.

**Cause:** Each failed download extended the old key set by 30 s. A WebID's consent to an issuer was extended likewise,
for up to an hour.

**Fix:** `RefreshingValue` uses nothing for more than five minutes after the start of its download. It refreshes a value in
use every minute instead of every four, so that sign-in outlasts an outage of four minutes.

**Cost:** Availability. After a longer outage of an issuer or of a profile's pod, those users get 503.

**Test:** `AuthenticatorTest.usesKnownKeysWhileTheIssuerIsDownButOnlyForFiveMinutes`. It replaces a test that asserted the
extension.
