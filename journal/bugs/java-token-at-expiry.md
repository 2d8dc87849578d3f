# After an idle period, a token was sent in its last moment

**Found by** an independent test of the clients, run by a model: the Java case of `clients-token-sent-at-expiry`.

**Symptom.** `submitQuery` threw `invalid_token` although the issuer worked.

**Cause.** `RenewingTokenSource` returned a token until the end of `expires_in`, which can lie a second after `exp`.

**Fix.** In a token's last two seconds, a caller waits for the renewal, and gets the old token only if that fails.

**Test.** `RenewingTokenSourceTest.prefersTheSuccessorOfATokenThatIsAboutToExpire`.
