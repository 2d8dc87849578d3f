# The fixed cost of a query, and the executor's allocation

## Problem
On 60 machines, the query loops took 5.5 µs per document, and the log, the API, admission, the collector and the compiler 6.3. The aim was 3-4 µs less, and 70 ms per homepage under `demand`.
**The changes here save about 11 ms per homepage under `demand` on one machine. Under `query` they add up to less than 1 µs per document by estimate, so the aim is missed.**
None of them was measured on separate machines.

On 20 virtual machines, these steps preceded the seed's request:

| Step | Mean, ms | p99 |
| --- | --- | --- |
| Token and admission | 3.4 | 21 |
| [Compiling](query-shapes.md) | 3.3 | 19 |
| Binding the idempotency key | 12 | 48 |
| The first slice | 2.6 | 16 |

## Method
All processes shared four cores of a busy 32-core guest, on JDK 25. The same code varied by a factor of two between runs, so old and new ran at the same time. Threads' CPU times are from `/proc`, and shares from async-profiler.
*The pair* is two single nodes under `demand` at 10 homepages a second, at 309add1e and 5bef5138, for 66 s after 90 s. It ran once. The whole node took 140 and 129 ms per homepage, and both refused 3% of the queries.

## What was kept

| Change | By itself |
| --- | --- |
| A query is compiled once per shape | 6.8 to 0.4 ms in the pair |
| A listed issuer's token of up to 2 KB is verified on the API's loop | The verification still takes 0.94 ms. The pool's other 0.6 ms and 3 switches are gone |
| Rows become JSON from their stored bytes (`RowEncoder`) | Encoding all events: 3.9 to 2.7 ms in the pair. Most of the rest is Jackson on previews and other events |
| With `Ltq-First-Attempt`, the traversal overlaps with the key's ballot | See below |
| A forward connection is pinged only while it has an open or failed call, or every 32 s | Not measured. By calculation, each of 60 nodes sent and answered 30 pings a second, and now about 2 while calls are short |
| The manifest is written without views and outcomes as objects, and the search for an unfollowed link tests each subject once | 1,347 to 1,213 bytes allocated per document in `InterleavedHomepagesBenchmark`. No gain in time: twelve simultaneous rounds had ratios of 0.84-1.12, with a median of 1.00 |
| Query loops park instead of polling | In a loop of empty tasks, 54 to 51 µs per wake-up at the median of five rounds, and 25 to 23 for the waker. Not measured in a node |

A forged token now costs the API's loop a verification, about as much as the rest of a refused request. Tokens of unlisted issuers, whose keys a sender can choose, and DPoP proofs stay in the pool.

## Fetching during the ballot
A node cannot know that a key is new without asking its registrars, but the client that has just generated it does. Starting every query early would make each repetition cost its user's pod a request.
A second reply, before the registrar's sync, would hide only the disk and add packets. So the clients say it in a header, which affects no answer: the log takes no record and the client gets no response before the ballot has succeeded.

Three local nodes served 300 queries of one document with the header and 300 without, in alternation. The pod took 20 ms.

| ms from the submission: median / p90 / p99 | Without | With |
| --- | --- | --- |
| The seed's request arrives | 15.6 / 27.3 / 57.3 | 9.6 / 17.4 / 31.5 |
| The stream ends | 67.1 / 91.9 / 126.3 | 67.4 / 86.8 / 122.4 |

Such a short query ends no sooner, presumably because it waits for paced commits that begin after the ballot either way. A homepage needs several fetches in sequence before its first result.

## What failed

| Attempt | Result |
| --- | --- |
| Overwriting a padded file instead of appending, so that the key journal's sync allocates no blocks | 0.72-0.77 ms and 3 switches either way, on this machine's ext4 |
| Taking the API's share from a short run | `ltq bench` fetches the manifests of 600 queries, which in such a run is most of them, and was half of the API's loops. Use a small `--sample` |

## What remains
Three nodes with TLS and three copies, under `demand` at 6 homepages a second each, took 162 ms per homepage after these changes, 130 s into the load. Their cores were saturated.

| Part | ms per homepage |
| --- | --- |
| Query loops | 51 |
| Network and peer loops | 70 |
| API loops | 22-25 |
| JIT compiler | 16 |
| Log and bookie | 14 |
| Collector | 5 |

These are the figures of one node, and add up to more than the cluster's mean.

- **An idempotency key costs about 8 ms**, by adding up the profile: two HTTP/2 calls over TLS out and two in, their JSON, three syncs, and a timeout that wakes another thread. All of that code is cold.
  Votes as frames of the peer transport would share its compiled code and its packets. That needs the peer connections to exist whenever the forward port does, for the import's invariant. It was [built later](query-wake-ups.md).
- A homepage under `query` allocated 30 MB on one node: 12.5 in the query loops, 15 in the network and peer loops, and 2.5 in the API and the bookie. Of the first, 2.6 were copies of URLs on their way to the owner,
  and 2 were views of documents, which escape analysis does not remove. The manifest's part of those is gone.
- The query loops' profile is flat. Under `query`: accepting responses 27%, sending requests 18%, joins and rows 11%, the manifest 7%, wake-ups 7%, following links 5%.
- The log's size is unchanged. Hashes are 285 of its 490 KB.
