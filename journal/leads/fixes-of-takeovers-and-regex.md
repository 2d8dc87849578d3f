# Leads from a test of the fixes 975a841a..3da7a738

An independent test, run by a model on an overloaded machine, so timings are rough. Its one find is `faults-cancel-ignored-after-takeover`.

## Runs

| Subject | Run | Result |
| --- | --- | --- |
| Regular expressions | 252 pairs of an expression and a text of 3,000-60,000 characters, also on 6a36ad67 | No query fails that 6a36ad67 answered. Two values differ by design: `REPLACE` with a pattern that matches the empty string, and a match between two surrogates |
| The two matchers | 520 random patterns under `REGEX` and `REPLACE`, with and without an alternative that forces backtracking | No difference |
| A pod's queue | 6 mixes of 4-11 users on saturated pods, once on each release | At most 10 requests a second, no foreign row, and similar numbers of documents read |
| Large documents | 6 queries over 3,000 small documents and 1,200 of 100 KB, with heaps of 512 MB | All complete and exact. Whether a projected block was dropped and requested again is unknown |
| Interrupted queries | 3 queries of 30,000 rows after a crash: status on both survivors, another user's calls, cancellation, resume, concurrent row pages, expiry | No stale state, 404 for the other user, right order, expiry after 27.5 s with a retention of 25 s |
| History check | Seed 811, 100 s, 5 faults, 547 sessions | Five reports, all `required_document_unavailable` for a denied extended profile. The API now requires that, so the checker is outdated |

The Java client, the console, the operator token and the changes for slow readers were only read.

## Leads, from reading

- `QueryCalls.selectSubmissionCredential` repeats the first bearer token even after `busy`, when no query can have started, and where a sign-in owns
  the idempotency key. If the renewal has revoked that token, or the client's clock is behind, the seed can be `credential_rejected`. 6a36ad67 also kept the token. [Fixed](../bugs/repeated-submission-expired-token.md).
- `QueryDirectory.readLog` renews a ledger when the read itself is refused, which precedes the check of the owner and of the query's state. So calls by
  another user, or for an expired result, can keep a shared ledger on the disks while the node lacks memory. Shown by a test, and [fixed](../bugs/full-disks-expire-query.md).
- `FairQueue.listRequests` now sorts all requests twice on the pod's event loop. Its cost with tens of thousands of queued requests was not measured.
- In the console, Run after a reload and before the token is pasted stores the user's draft in the history of visitors without a token. Shown, and [fixed](../bugs/console-reload-shares-history.md).

## Changed tests

None became less strict. `StalledReaderTest` moved its setup into two methods and keeps its assertions. `TestCluster` gained hooks whose defaults
keep the earlier behavior. `LogCluster` changed one method's declaration, and the other changes only add tests.
