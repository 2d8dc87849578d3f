# When a query has settled

## Problem

A top-20 list stopped changing after 1.7 s, but `end` came at 3.7 s, after the timeouts of dead pods. An app needs a hint in between,
and every query pays for it, so it must cost almost nothing per document.

The definition is simple: every pending request has been open for 0.6 s. But only a pod's owner knows when a request was
sent. The executor knows when it asked, and a request can wait for seconds for a permit of a healthy pod.

## Options

| Option | Outcome |
| --- | --- |
| Count from the executor's request | Wrong for 20 posts in one pod: ten are sent at once, and the hint comes before the other ten |
| Hold the hint while responses that had waited keep arriving | Designed, and dropped on reading the limiter. It assumed a request every 0.1 s, but permits come in bursts of ten a second, so nothing arrives in the decisive 0.6 s |
| Owners report waits | Exact, but a message per waiting request on the path that sets the capacity |
| Replay the pod limit over the query's own requests | Chosen |

A request is taken to be sent one second after the tenth request before it to the same pod, whose time the manifest has. If that
one is still open, the later one waits behind it and does not count. Waits behind other queries are not seen. They
make a straggler, which suits the user: that document will be late either way.

A prefetched document counts as open from its prefetch, if it was among its pod's first five of that second. At first it counted from
when the rule reached it, so a dead pod's document delayed the hint by the very round trips that prefetching saves.

## Cost

One `int` per document, dropped at the hint. An idle slice checks a single witness, the request that was last found to be recent,
and searches the array only when that one is answered or old. The replay runs only when no witness is left. It computes a
pod key only for documents whose URL starts like that of a pending one.

That was expected to be free, and was not. In `InterleavedHomepagesBenchmark` (30 homepages of 8,400 documents under `query`, on three
cores that other work shared), the one replay per query took 0.65 ms of about 25 ms, by cache misses on the URLs of
thousands of documents. It now leaves out background requests, and takes 0.13 ms; all checks together take 0.27 ms.

Against a build without the detector and without the two `int`s per document of the critical path, run side by side, the
executor's CPU time was 0.97, 1.05 and 1.05 times as high, and its peak memory 110 MB instead of 107 MB.

## Speculative requests

Under `demand` they first counted as pending. That made a prefetched page settle after 1.5-1.8 s in 7 of 17 examined visits: the user's own listing
is read first, its eight newest posts are requested at once, and with the profile and the follow lists they exceed that pod's ten permits. So the hint waited for
requests that were sent after 1.1 s, and that better posts had long displaced.

Asking the last review whether a request is after the threshold did not work. While one listing stalls, the target stays below `LIMIT`, so there is no threshold.
A request is now ignored once its key lies outside the scheduler's window, which costs one lookup and one comparison. [The visits](visit-load.md#with-cores-to-spare) have the gain.
