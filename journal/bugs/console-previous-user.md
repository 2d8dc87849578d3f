# The console showed one user's private rows to the next

**Found by** an independent test of the console, run by a model. There is no script.

**Symptom.** After another token was pasted, linked or removed, the rows, manifest, download and history stayed. A running query kept streaming, Run was ignored, and Cancel got 404.

**Cause.** The page had no notion of a user: one client read the token's field at every call.

**Fix.** A user is the token's issuer with its `webid` or `sub`, as on the server. Each has a client of its own (`UserSession`), so the previous user's query is cancelled with that user's token. A change resets every view. History entries name their user, because a reload discards the token without any event.

**Cost.** Emptying the field before pasting a renewed token counts as a change. The editor keeps its text, so that one query can be tried as two users.

**Tests.** `console.test.ts`: "removes the rows, manifest, plan and history when…", "keeps a running query through a renewal…", "after a reload…".
