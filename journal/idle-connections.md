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
