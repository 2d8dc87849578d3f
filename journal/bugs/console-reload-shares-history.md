# After a reload, a query entered the next user's history

Found by an independent test of the clients, run by a model. Script: `clients-console-reload-shares-history`.

**Symptom.** After a reload, choosing an example stored the previous user's query as the current user's, or as an anonymous one.

**Cause.** A reload discards the token and keeps the draft, which did not name its user.

**Fix.** The draft is stored with its user's key, and stays that user's until it is edited. It enters only that user's history.

**Tests.** `console.test.ts`: "after reloads, keeps a user's draft out of the next user's history". The test "keeps a query and its options through
a reload…" relied on the bug, and now enters the token before it reads the history.

**Follow-up.** A run after a reload, before the token was pasted, still stored the draft for visitors without a token. It now enters its author's history. Test: "keeps a user's draft out of the anonymous history…".
