# Where DPoP proofs are signed

## Problem

Proofs were signed on the network loops, with the JDK's RSA. One user with an RSA-4096 key stalled every query on those loops.

## Options

| Option | Verdict |
| --- | --- |
| Refuse RSA keys | Breaks a documented credential |
| A signing budget per user, on the loops | Each signature still stalls a loop for 2 ms or more, and several users add up |
| Sign on a pool once the request has its permit | The user's queue would hold a pod's permits, which delays others at that pod |
| **Sign on a pool before the request is admitted** | Built. The proof is used once and within 30 s, else signed again; such requests are not hedged. A proof is wasted if the cache then answers |

The pool has a quarter of the cores and serves the user with the least signing time so far. The wait counts against that user's own
deadline. It is no reason to refuse others, so admission sees it only as CPU time.

## Figures

All are local, from a shared and busy machine, and only a guide. Thread CPU time on JDK 25, two alternating runs, best of five rounds:

| µs | Before | After | By |
| --- | --- | --- | --- |
| ES256 proof | 21.9, 23.0 | 20.9, 19.2 | Claims built without a JSON generator |
| ES256, first use of a token at an owner | 50, 64 | 34, 32 | No test signature, no cache object per key |
| RSA-2048 proof | 1,003, 1,225 | 312, 322 | The native provider |
| RSA-4096 proof | 8,193, 6,569 | 1,809, 1,804 | The same |
| RSA-4096, first use at an owner, on its loop | 8,319, 7,059 | 40, 38 | The key is imported on the pool |

`openssl speed ecdsap256` took 22.5 µs a signature on the same machine, so an ES256 proof is at the cost of its signature. Going lower
needs batched inversions in our own ECDSA, which is not worth the risk: 400 homepages a second of 1,200 documents take 10 cores.

One node limited to 4 processors served 2 homepages a second for 25 s, while one user sent a query of 1,000 documents a second with an
RSA-4096 key. One run each; the builds differ in more than signing:

| The homepages | Before, alone | Before, with RSA | After, alone | After, with RSA |
| --- | --- | --- | --- | --- |
| First result, median ms | 378 | 3,412 | 373 | 329 |
| End, median ratio to the floor | 1.02 | 3.03 | 1.02 | 1.03 |
| Busy | 0% | 84% | 0% | 0% |

The RSA user's last query then reached its deadline with 611 of its documents skipped. A first attempt showed no harm before the change
either: its RSA homepage ended after six documents, because the simulator accepts no RSA proofs.

## The spelling of `htu`

Community Solid Server compares `htu` with the path after `encodeURIComponent`; RFC 9449 means the URL as requested. Requesting the
encoded URL would name another resource on other servers. So a 401 for a URL with two spellings makes the next proof use the other, and
the choice is kept per key and origin, where one user's bad token cannot change it for others.

## Against the whole cost of a document

`benchmarks/providers/run tls dpop`, one node on three cores of a busy machine: 75 and 77 µs per document with a bearer token, and 195 (cold) and 105 with DPoP. The warm difference of 28 µs
is within 7 µs of a proof's cost above, so nothing was changed.
