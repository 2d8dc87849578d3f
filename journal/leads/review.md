# Outcomes of the leads from before 0.3.0

The leads come from a review of 6a36ad67 and from independent tests, all run by models. Those with a script have their own file in [bugs](../bugs).

| Lead | Outcome |
| --- | --- |
| The coordinator's status thread loads the database during a transfer | [Shown and fixed](../bugs/coordinator-snapshot-race.md) |
| An old coordinator directory beside a lagging peer | [Shown in unit tests and fixed](../bugs/voting-reference-too-low.md) |
| A view of over 1 MiB; thousands of pod patterns | [Fixed](../bugs/large-policies.md) |
| `incompletePatterns` omits a second pattern | [Shown and fixed](../bugs/profile-loss-pattern.md) |
| A `--tls-key` of another certificate | [Shown and fixed](../bugs/mismatched-tls-key.md) |
| The warm-up's directory | [Shown and fixed](../bugs/warm-up-directory.md) |
| Node ids with equal hash codes leave a ledger without a maintainer | Fixed: `AssignedLedgers` breaks the tie by the id |
| A cached response is served for 310 s | No longer applies, by reading: a lookup checks the age itself |
| Closing a Java stream does not stop a retried resume | No longer applies, by reading: each attempt checks for it |
| An exception in `failQuery` leaves a query running | Not shown: with a log whose appends throw, the query was abandoned as it should be. Other causes were not tried |
| The bookie binds `--advertise-host` | Kept: if that address is not local, the error names it. Nodes behind NAT cannot store logs |
| The Java client's connect timeout of 1.5 s never grows | Kept: `setSilenceTimeout` sets it |
| A restarted bookie gets only one entry; the journal's mark moves back | See [operator.md](operator.md) and [operator-procedures.md](operator-procedures.md) |
| A log stays open if a query's start throws; an exception drops a batch of waiters | Not reached. No input that throws there is known |
| A fenced ledger's write handle stays open; one hanging HTTP/2 stream enlarges `StreamTable` | Not reached. By reading, both still apply, and cost only memory |
| A slow name server delays commits, or makes pods `unreachable` | Not reached |
| An idle large query is never checked; a power loss reverts directory operations; false timeouts on five nodes over HTTP/1.1 | Not reached |
