# Ctrl+Z in the console's editor restored the previous user's token

**Found by** an independent test of the console, run by a model. There is no script.

**Symptom.** A second user pasted a token over the first one's, clicked in the editor and pressed Ctrl+Z. The first token
was back, and Run showed that user's private rows. An emptied operator token returned in the same way. The second user
also inherited the operator token, the seeds, `within`, and the error text of a refused query.

**Cause.** Chromium has one undo stack for a page, and setting a field's `value` does not clear it. The earlier tests
changed the token with Playwright's `fill` and never pressed a key. A change of user reset the views, but not the form.

**Fix.** A browser discards an element's undo steps when the element leaves the document. The token fields are
reinserted after each edit, and all fields at a change of user, which also clears the options, the operator token and
the error. Cancelling `historyUndo` alone would leave the step on top of the stack, and so block undo in the editor.
Two tokens that name no user count as different users and have no history. A query that got 401 leaves the anonymous history.

**Fixed with it.**
- Tab from the editor selected the token, and the next key replaced it. The token now precedes the editor.
- A change of user deleted the history of all others, including another tab's. It now deletes only the replaced user's.
- A query whose node died could not be resumed, and a stale cluster view still said "ready".
- A failed manifest load left the previous run's entries, and the filter missed a URL that was escaped differently.

**Tests.** `console.test.ts`: "undo in … restores no token or text of the previous user", "an operator token is gone…",
"the next user sees neither the error nor the history…" and "keeps the history through Tab and a key…". Each fails on 0.3.0.
One test clicked Retry after emptying the token; that notice is now removed, so it clicks Run.
