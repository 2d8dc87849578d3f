# The targets for real providers, measured together

## Method
Commit 3fd4edf6, JDK 25, `benchmarks/providers/run --seed 7 --seconds 20`: one node on three cores at 2 homepages a second, with the simulators and the generator on two others. The seed was new,
and no origin was direct. The machine's 32 cores had a load average of 40-65. The cases alternated for three rounds after one of warm-up, and each ratio is to the same round's control. The runs were scored, not verified.

The serial server had three nodes. The contexts' row is `benchmarks/formats/run --nodes 1` with documents of 1 KB, in four rounds.

## Results
| Provider | Target | Measured | Met |
| --- | --- | --- | --- |
| A subdomain per pod, TLS | 1.5 times the CPU time | 3.0, 2.3, 2.3 times (95-139 µs per document); 0-14% `busy` | No |
| The same with `--share-connections`, which is off by default | The same | 1.4, 1.2, 1.3 times; no `busy` | Only with it |
| HTTP/1.1, TLS | 3 times | 2.4, 2.4, 2.9 times (113-130 µs); 0-12% `busy` | Yes |
| DPoP | Only the signature's cost | 18, 18 and 16 µs more per document than TLS, or 1.3-1.4 times | Probably; [a signature](proof-signing.md) was not timed again |
| No pod pattern | Full coverage within 10 s | 29% in the first 20 s, and 62% in the next run; one series. [The inference is off](inferred-pod-patterns.md) | No |
| One provider of 16 is frozen | Median end within 1.15 times | 1.07, 0.98, 0.86 times | Yes |
| One of 16 adds 2 s to each response | The same | 1.55, 1.51, 1.42 times: the deadline | [No](failing-providers.md#a-silent-server-is-found-once) |
| 256 pods on a serial server | All are read | 256, three times, in 5.4 s | Yes |
| A JSON-LD context per pod | 2 times Turtle, plus the contexts' requests | 1.8-2.2 times with those requests (42-62 µs); 1.8-2.3 if all contexts differ | Yes |
| A million documents in one query | They finish on a default node | Not measured | |
| 60 nodes with subdomains, TLS, DPoP and `all-private` | 400 `demand` homepages a second | Not measured | |

## Two costs that those rows do not show
The columns for direct origins and 0.3.0 are separate series of two rounds after a warm-up.

| | 3fd4edf6 | With `--direct` | 0.3.0 |
| --- | --- | --- | --- |
| Coverage with subdomains | **98.7, 98.2, 87.2%** | 100, 100% | 100, 99.998% |
| Median end over HTTP/1.1, s | 10.0, 10.0, 10.0 | 9.7, 10.0 | 10.4, 9.5 |
| Median end over plain HTTP/2, s | 6.8, 6.6, 6.4 | 6.1, 6.3 | 7.6, 7.7 |

- **Subdomains that are not direct lose coverage, which 0.3.0 did not.** `pod_unavailable` was three times as frequent as with `--direct`. [A trace of further runs](bugs/recovered-pod-stays-skipped.md) found the cause in the permits of unanswered requests:
  each pod is a quiet origin, the simulator drops a stalled pod's requests, and no other pod's response shows the recovery.
- **Over HTTP/1.1 the median query ends at its deadline** in this layout, with at least 99.97% coverage. So does 0.3.0. The cause was not traced, and may be the simulators' two cores.
