# What a query's sessions cost, and what else the profile allows

## Problem
A document took 22.9 µs on one machine and 27.8 on sixty, where 20.5 and 26 are required. A homepage under `demand` took 92 ms, where 70 is required. The aim was to close those gaps with changes that alter no behavior and no timing.

**That is missed. The changes below remove 0.9% of a node's profile under `query` and 1.6% under `demand`,** which is about 0.25 µs per document and 1.5 ms per homepage. A whole node's CPU time varies by more than that, and showed no gain.

## Method
Two nodes, each sized for four cores with a heap of 4 GiB, shared five cores of a machine whose load average was 40-110. They had JDK 25, 66,668 pods on 8 uniform and direct origins, and no TLS. One ran the old build and one the new.
After 85 s of `demand` at 34 homepages a second, async-profiler sampled both for 25 s, and again after 40 s of `query` at 9 a second. A second pair ran with the builds exchanged, because the second node sent 34-41% more requests to pods in both.
The machine has no performance counters, so a change is judged by the samples in its own code.

On 60 nodes a query has a session at each of 59 owners, and an owner has one for every running query. On two nodes it has one, and **the largest removable items do not appear.** Both builds were therefore patched to divide a query's remote requests among 59 sessions,
in frames of two. Under `demand`, opening sessions then rose from 0.2% to 1.0% of the profile. The cost of 59 connections is not modelled, and nothing here ran on separate machines.

## Each change
Figures are percent of a node's 28,000-44,000 samples, for the first and the second pair.

| Change | `demand`: before | After | `query`: before | After |
| --- | --- | --- | --- | --- |
| An owner polls only the sessions that can have a fault delay | 1.12, 1.24 | 0.25, 0.25 | 0.61, 0.54 | 0.14, 0.13 |
| Followed links have a primitive key | 0.61, 0.45 | 0.21, 0.27 | 0.41, 0.23 | 0.13, 0.27 |
| A token's characters are checked without a stream | 0.47, 0.35 | 0.20, 0.19 | 0.20, 0.11 | 0.06, 0.10 |
| A request's header fields are never an `ArrayList` | 0.09, 0.19 | 0.09, 0.12 | 0.48, 0.44 | 0.27, 0.23 |
| A query's timings are formatted without `String.format` | 0.23, 0.20 | 0.08, 0.08 | 0.06, 0.09 | 0.02, 0.02 |

Under `query`, the second pair does not confirm the second and third rows. The old keys of followed links collided within one connection, so that gain is probably smaller with 59.
Seeds 0-11 of the cluster simulation had the same trace hashes before and after, and the record of the last load verified.

Every 100 ms an owner asked each session for its fault delay, which read the clock and followed three references. A session now tells its listener of its first fault delay, and is polled from then on. A lagging event loop cannot report its own lag,
so all sessions are still polled while one lags. One flag for the whole node would have been simpler, but with shards moving every 10-20 s it would often be set.

## What gained nothing
Figures are samples per 1,000 requests to pods under `query`, in the first pair.

| Attempt | Without | With |
| --- | --- | --- |
| Assembling an HPACK block in an array that a loop's connections share, and searching the table without `equals` | 0.61 | 0.59 |
| Reusing the last response's cache directives if its fields are the same references | 0.16 | 0.16 |

The wrong guess was that the checks in Netty's buffers and the method handles behind a record's `equals` were the cost, since the samples lay there. They probably wait for memory, which any other form of the code loads too.

## What stands in the way
These shares are from two nodes without the patch.

| Percent of a node | `query` | `demand` |
| --- | --- | --- |
| Network and peer loops | 52 | 31 |
| Of which: parsing; SHA-256 | 6.5; 3.3 | 3.6; 1.5 |
| Query loops | 23 | 40 |
| Of which: interning terms; the walk; the link queries | 2.0; 1.7; none | 5.2; 4.4; 7.2 |
| API loops | 5 | 10 |
| In any thread: the kernel | 10 | 10 |
| In any thread: code that the optimizing compiler has not reached after two minutes | 9 | 10 |

Apart from hashing and system calls, no method has 1%. Not built:

- **Leaving the reactions of posts that cannot match encoded.** Interning, the walk and the two feeds are 12.5% of a node under `demand`, which bounds the gain, so the result would still exceed 80 ms. The walk, pins, required documents and the hints on missing
  rows would all need a document that is partly decoded, and the step counts would change.
- **Checking and locating a URL only once.** The executor's share is 0.8% under `query`, and the owner [must repeat it](owner-path.md#each-change). Passing bytes instead of strings to the cluster's session would save an estimated 0.35%, and needs a second method in each decorator.
- **Sending the token's expiry to the owners.** Parsing the claims for it is 0.4% under `demand` and 0.15% under `query`.
- **Fewer copies of the manifest.** They are 5% of the allocated bytes, but all of the manifest's encoding is 1.6% of the time, mostly for front coding.
