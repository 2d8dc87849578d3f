# Who pays for a lost connection or a full buffer

## Problem
Four reports had one cause: the client charged a request for what other requests did.

| Input | Effect |
| --- | --- |
| A token of 12 KB, or a long link in a DPoP proof, at nginx | nginx ends the shared HTTP/2 connection. 99% of other users' documents were `unreachable` |
| GOAWAY after 20 or 100 requests | Unprocessed streams used up their three retries |
| 400 images of 300 KB at `node:http2` | `ENHANCE_YOUR_CALM` for every stream, counted as the pod's failure |
| 40 bodies of 20 MB that then trickle | A body without buffer space was requested again at once: 49 GB in 10 s |

## Oversized requests
| Option | Verdict |
| --- | --- |
| Refuse heads above a fixed size | Limits range from 1 to 64 KB, and nginx and Node do not announce theirs. Any value fails valid requests or admits harmful ones |
| Send large requests over HTTP/1.1 | Its errors are clean, but an origin with prior knowledge need not speak it, and large tokens would never share a connection |
| Only retry bystanders for free | A query with 8,000 documents would end the connection for its whole duration |
| A connection of its own until that size has been answered | Chosen. `ServerLimits` keeps the largest head and the largest field, since servers limit either |

4 KB are assumed at first. For a server with less, a request that is lost twice goes alone too; if it fails there, it was the cause, and
the assumed sizes are halved. That rule also isolates a request that ends connections for any other reason.

## Requests per connection
Free retries alone are quadratic: each connection gets all waiting requests and processes 20, and each attempt holds a pod's permit for a
second. So a GOAWAY that leaves streams unprocessed sets the number of requests per connection, and connections open in parallel. A restart
looks the same, so the number doubles whenever a connection's last request is answered without a GOAWAY. An expiry time was rejected: at
20,000 requests a second, a limit of 3 would open thousands of connections until then.

## node:http2
The first test passed on the old code, because 32 event loops divided the images among 32 connections. With one loop, 500 URLs of which 400 are
images, and a handler that answers at once (one local run each):

| URLs per pod | Before | Free retries and isolation | Also a new connection after `ENHANCE_YOUR_CALM` | Also: a reused connection's rejection is not final |
| --- | --- | --- | --- | --- |
| 1 | 343 failed | complete, 0.4 s | 0.4 s | 0.4 s |
| 4 | 304 failed | complete, 1.3 s | 1.3 s | 1.3 s |
| 20 | 101 failed, 365 skipped | complete, 6.2 s | 7 failed | complete, 5.7 s |

The session appears not to regain the memory of a response that is cancelled while flow control holds it. That has a price: with responses after 20 ms and
20 URLs per pod, the old client, whose window let the server send every image, took 1.2 s. The new one took 4.3 s, and 2.2 s once it replaced such connections.

## Large bodies
A server may send 128 KiB of a body; more is reserved first, and announced by WINDOW_UPDATE or by reading the socket again.

| Rule for a reservation | Verdict |
| --- | --- |
| The size limit for each body without a length | Only two such bodies would fit in a heap of 1 GiB |
| While there is room | Partial bodies fill the budget and wait for each other. Hence one exemption, for the smallest blocked body |
| A body must leave its own size free | Failed the test: 40 growing bodies each took their share, until a bystander of 512 KiB found none |
| A user must leave as much free as they hold | Chosen |

Bytes within the initial window cannot be refused in advance. They have a budget of the same size, beyond which a request is [repeated once it has a window](document-budget.md#retries-wait-for-a-window-and-admission-sees-the-queue); that takes
about 650 unfinished windows per GiB of heap, and wastes at most 128 KiB each.
