# A query kept an expired token instead of a valid one

**Found by** reading, in an independent test of the fixes, run by a model.

**Symptom.** A resume's valid token was ignored if its `iat` was earlier than that of the query's expired one, so the remaining private documents failed.

**Cause.** [The order of tokens](older-token-replaces-newer.md) did not consider the current one's expiry.

**Fix.** Any valid token replaces an expired one. It costs nothing.

**Test.** `QueryCredentialTest.replacesExpiredTokenByValidOneThatWasIssuedEarlier`.
