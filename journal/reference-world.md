# The shape of the reference world

## Problem

The workload fixes sizes and shares (docs/development/simulator.md) but not the graph. At 400 homepages a second, 2 million pods
receive 2 reads a second each on average, and an engine can use about 8.2 of a pod's 10 requests, because it holds a
permit for a second after the response began. Under heavy-tailed popularity, most graphs with the right sizes therefore
saturate thousands of pods, and a benchmark on them would measure the graph. The graph must also be a pure function of
the seed that gives one document in a few microseconds.

## Choices

The rejected options were rejected by calculation and not built.

**Reactions come from communities of 21 pods.** A like is stored in the liker's pod and read as often as the post. With
likers drawn from all users, each like of the celebrity would bring 120 reads a second to some private pod. In a fixed
community, everyone who reacts to a public author is public too, the mapping is invertible (a like names its post), and
a visit has about four documents. That ratio is required: 20,000 documents must fit into 5,000 pods. Consecutive
popularity ranks go to different communities, so no pod stores reactions to two very popular authors.

**Denied, dangling and redirected links lead only into private pods.** Only a 200 may be shared between users. With a
uniform 5%, the celebrity's 86 documents would include about four links that each need 120 requests a second. The
probabilities on private links are scaled by 1/0.525, so the shares over all links still hold.

**Private follows are uniform, public follows obey a power law** (44% of the follows, an eighth of the pods, density
`(rank + 100)^-1.25`). The share of public pods trades one load against the other: more public pods concentrate the
private reads, fewer concentrate the uncacheable public ones. An eighth about balances them. The exponent is a free
parameter that influences the cache hit share: by the table below, 69% of the links of a homepage cost a pod request.

**At most nine follow lists**, so that the viewer's own ten documents fit into one second of the limit. Viewer activity
obeys a power law whose head is limited to one query in 18 s.

**Three rules keep the load from falling by accident.** A viewer whose pod is failing is not drawn, since 6% of the
queries would otherwise be free. The celebrity and the hub never fail. Exactly every third public document of a kind is
uncacheable, rather than each with probability 1/3, so no seed gives a fully cacheable celebrity. The hub's 9.5 MB
profile is the exception: it always has a `max-age` and is exempt from live edits.

**Delays are fixed per document**, so a floor needs no record. The cost: a repeated request is as slow as the first, so
hedging can show no gain in this world.

## Measurements

`ReferenceWorkloadTest`, 400 homepages per world, seed 1:

| | default | `healthy` | `all-private` |
| --- | --- | --- | --- |
| documents read: minimum, mean, maximum | 3,467, 8,426, 16,265 | 4,103, 9,699, 18,221 | 3,598, 8,467, 16,238 |
| documents reached, mean | 9,396 | 10,217 | 9,439 |
| pods: minimum, mean, maximum | 1,012, 2,376, 4,632 | 1,132, 2,576, 4,852 | 997, 2,382, 4,571 |
| reads that need the credential | 51.8% | 51.8% | 100% |
| denied, dangling, redirected | 3.05%, 1.01%, 1.01% | the same | 2.99%, 0.99%, 1.00% |

Documents have 515-2,026 bytes, 1,064 on average, with the host 127.0.0.1. A host name of more than about 20 characters
can push the largest posts above 2 KB.

`PodLoadTest` calculates requests per second and pod from 1,500 s of sampled viewers, without failing pods:

| pods, queries/s | private: mean, maximum | public: mean, maximum |
| --- | --- | --- |
| 50,000, 10 | 1.36, 2.22 | 3.03, 5.10 |
| 2,000,000, 400 | 1.37, 2.47 | 1.67, 7.05 |
| 4,000,000, 800 | 1.37, 2.67 | 1.47, 7.17 |
| 20,000, 4, `all-private` | 2.10, 2.97 | |

A scaled-down world is harder on its public pods and has fewer cache hits than the full one.

Checked against the engine, in one process: with 30,000 pods at up to 6 queries a second, 120 of 120 full homepages were
complete, each manifest equalled the set of documents that the world reports, and a homepage had 360 rows on average.

**A guess that was too optimistic.** The calculation assumes that a response without cache headers serves the queries of
0.5 s. With one follow per viewer and about 60 queries a second through the celebrity, the busiest pods of its community
received about 7 requests a second, close to what an engine can send, because such short queries reach them sooner after
acceptance. All 9,000 queries were still complete: coalescing bounds a public pod's queue by its few uncacheable
documents, whatever the number of readers.
