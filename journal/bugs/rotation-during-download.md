# A valid token got 401 if its key was published during a download

**Found by** an independent test of the clients, run by a model. Script: `clients-rotation-during-download-refused`.

**Cause.** A token with an unknown key joined a download that had begun before it arrived, whose result counted as proof that the key does not exist. Profiles had the same mistake.

**Fix.** If such a download lacks the key or the issuer, the token waits for one more.

**Cost.** Then an invalid token is refused about half a second later. The downloads keep their spacing.

**Test.** `RefreshingValueTest`.
