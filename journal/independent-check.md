# Independent check

## Problem

The fault tests use the project's own simulator, client and verifier, so a wrong assumption that they share with the
engine goes unnoticed.

## Method

A black-box check was written from the public contract and the manual, without reading the source. It is not part of
this repository.

- **Pods** speak HTTP/1.1 and record every arrival. Documents change every second, depend on the viewer, carry
  misleading cache headers, redirect, stall or fail. One pod is hot and one links to 60,000 others. Changing bodies
  carry a serial number, so a manifest's hash identifies one response and the token that requested it.
- **Queries** come from 20 templates, each with its own reference evaluation, with RS256, ES256 or no tokens.
- **Faults** hit three nodes and three coordinators under about 30 queries a second: SIGKILL, SIGTERM, pauses of 1.2
  to 11 s, emptied data directories, a second crash during a takeover, and all processes killed at once.
- **Overload** rises to 500 queries a second within a 12 s burst, on eight cores. Nine in ten read eight documents and
  filter 117,649 solutions.

It does not cover partitions, TLS, HTTP/2, DPoP, the `solid` rule, storage discovery or the end of retention.

## Findings

Three runs of about 8,600 queries each showed no wrong row, changed offset or leak. Eleven arrivals at one pod spanned
at least 1,016 ms. The third run, after the fixes below, passed every check.

**Admission ignored computation.** A costly join over eight documents was charged like any other eight documents, and
only the limit on event loop lag stopped the burst, after 5 s. CPU time beyond 1 ms per document is now charged, at
50 µs to the document, and predicted per template. The threshold keeps a cold JVM's traversal out of the estimate.
One run each on a shared machine; other changes to admission also lie between them:

| | accepted of 4,965 | median duration | longest |
| --- | --- | --- | --- |
| documents only | 3,020 | 90 s | 102 s |
| documents and computation | 253 | 0.5 s for joins, 0.9 s for the others | 1.8 s |

**A former executor called an ended query running.** Four clients that had seen `end` got 409 `not_finished` for the
manifest or rows while a node was paused for 6 s. The code shows why: a node answered from memory until an append told
it of the takeover. A read of an unfinished query now confirms the log's writer first. The status of a running query
therefore costs a coordinator read, and is `unavailable` without a quorum.

**An error in the check.** It expected `max_documents` only when the entries that are not skipped fill the budget.
Requests that were open at a cancel use the budget too. It now requires that both together equal `maxDocuments`.

## Changes to existing tests

| Commit | Change | Strictness |
| --- | --- | --- |
| 32d6ff8 | One token per viewer; no optimizing compiler | Same assertions. Resuming with a new token is no longer incidental, and the timing changed just when a failure stopped recurring |
| 89b4f79 | The exemption of a package cycle removed | Stricter |
| 86362e1 | All partitions within one scenario | Same faults and assertions, but progress after healing is awaited only after the last |
| cf3c700 | Comunica detects the endpoint itself | Stricter |
| 9f14bcb | The one hub query that expands holds over half the total memory, instead of over 1 MB | Weaker: two that expand pass if their sizes differ enough |
| 1d0c6e9 | A lost executor's query expires with its log, not at the retention period | Weaker, as the documented behavior is: the test now deletes the log itself |
