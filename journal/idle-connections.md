# When an idle HTTP/1.1 connection is closed

## Problem
[A fix](bugs/idle-connections-starve-server.md#another-nodes-idle-connections) closed idle connections after 1.5 s, for servers with a worker per connection. Every other
server then [paid with new handshakes](bugs/http1-bursts-reconnect.md). A pool's last connection was exempt, so a few nodes could still fill a small server.

## Options
The node that holds the workers sees nothing of the node that waits. But a server that accepts a new connection has nobody in its accept queue.

| Option | Verdict |
| --- | --- |
| Learn each server's capacity | A node sees only its own share of the connections |
| Close the last connection too | A quiet origin pays a handshake per query |
| Probe every second while any connection is idle | 30 handshakes to save one |
| One probe after the pool has grown | It leaves one worker free. The first client that keeps it busy starves all others |
| **Surplus connections need an accept in every 1.5 s, and the last needs one after its own** | Built |

A busy pool's own new connections are the evidence. Otherwise it probes, if it has over 10 idle connections, for half a second per connection. So probes cost fewer handshakes
than they can save. For last connections, whoever takes the last worker finds its probe unanswered and closes. That evidence is kept per address, so a provider
with a subdomain per pod needs a probe only for its newest connection.

## Figures
| Script, one run each | Before | After |
| --- | --- | --- |
| `fixes-http1-bursts-reconnect`: 600 pods, 3 s after the previous query | 420-590 new connections, 1.0-1.5 s | 0-2, 0.53-0.63 s |
| `load-last-idle-connections-fill-server`: three nodes, two workers | `timeout` | Read in 1.5 s |

`benchmarks/providers/run http1`, one node on three cores of a busy machine, 1.5-2 homepages a second, of which it refused a third or more. Plain HTTP/2 cost 58-76 µs in the quieter runs beside these.

| Successive runs of 20-25 s | µs per document | New connections per 1,000 documents |
| --- | --- | --- |
| Before | 424, 296 | 219, 181 |
| After | 262, 194 | 112, 58 |
| After, `--direct` | 230, 210, 191 | 74, 59, 56 |
| After, each run following a minute without traffic | 378, 248, 450 | 137, 88, 194 |

A warm pool costs 3.0-3.2 times plain HTTP/2, against a target of 3. Its remaining connections are mostly those of the 35-50 timeouts per 1,000 documents, since HTTP/1.1 can cancel a request only by closing.
