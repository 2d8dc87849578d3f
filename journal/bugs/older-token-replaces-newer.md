# A resume with an older token replaced the renewed one

**Found by:** An independent test of values, run by a model. Script: `values-older-token-replaces-newer`.

**Symptom:** A delayed retry or a second reader gave a running query its previous token, and the remaining private
documents failed.

**Cause:** A resume installed any credential that differed from the current one.

**Fix:** `CredentialUpdater` ignores a token that has expired or has an earlier `iat`; without a difference in `iat`, an
earlier `exp`. It also ignores the withheld credential of a DPoP sign-in, and knows the credential of a takeover.

**Cost:** None known. Tokens that are no JWTs cannot be ordered, so the last one wins.

**Test:** `QueryCredentialTest.keepsTheNewestToken`.
