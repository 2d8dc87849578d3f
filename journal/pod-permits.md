# Keeping requests from arriving late

## Problem
The limiter frees a permit one second after the response began, which is safe for any delay. It is not enough for requests
without a response, or when the pod gets a new owner: bytes that were checked under the old lease can wait in Netty's
buffer, in the kernel's send buffer or for a retransmission.

## Options
1. Reset every connection with an unanswered request when its authority is lost. A paused process cannot do that, and
   its kernel keeps retransmitting. Moving a few shards would also reset every HTTP/2 connection, with all other pods'
   streams. It remains the fallback where epoll is not available.
2. Let the kernel bound it with `TCP_USER_TIMEOUT` (300 ms from the first retransmission), and reset only connections
   whose last write the socket did not fully accept. Chosen. The price is that a path which acknowledges nothing for half
   a second loses its connections; their requests are retried with new permits. The timeout has since grown to 2 s.

`SO_LINGER` is 0 on every connection, so a close or the death of the process discards unsent bytes too.

## One request per pod between check and write
A visit asks for several documents of a pod at once, and an HTTP/2 batch would carry them all past one check. Sending
one per flush would delay the tenth by 72 ms. Instead a flush makes several writes, each with at most one request per
pod and its own checks, under `TCP_CORK`, so that they still share packets. In a profile at 60,000 requests/s the
uncorking call, which transmits, took 9% of the CPU and the whole flush 21%, of which encoding was 8%.

## Stalls of the owner
Timeouts and permits run on a clock that advances by at most 100 ms between two ticks of the event loop. The first
version limited the gap between any two readings, and so still timed pods while a backlog of tasks kept the loop from
its sockets. The clock never runs faster than real time, so permits stay safe.
The first version was checked with a real process too: stopped by SIGSTOP for
5 s with four requests open and a fetch timeout of 3 s, it read all four afterwards.

That clock is wrong for one thing: how old the evidence against a pod is. A cluster run with a paused node listed three
documents of working pods as `pod_unavailable`. One way to get there reproduced on the simulated clock: requests sent
before the pause time out after it and mark a pod that has long recovered. The mark now also expires in real time,
counted from the send.

## A violation over HTTP/1.1 on separate machines
On six machines at 10 homepages a second over HTTP/1.1, 172 of 5.9 million requests exceeded the limit, with up to 15 in one
second. The recorded ones fell into two moments, at all three simulators at once. No HTTP/2 run showed any, in over a
billion requests. The nodes' logs of that run were lost, so the cause is inferred: packets waited in a machine's network
tunnel for longer than the assumed 500 ms, and arrived after their connections had been reset and their permits reused.

A request whose connection fails for lack of acknowledgements now keeps its permit for 4 s instead of 0.5 s. To test that, the
same load ran while two nodes in turn had all their packets delayed, by 1.5 s and by 1.2 s, for up to 2 s. One run each:

| | Before | After |
| --- | --- | --- |
| Requests beyond the limit | 1,679 | 528 |
| Most requests to a pod in one second | 19 | 18 |
| Coverage, five manifests | 17% | 33% |

So long delays do break the limit, and **the change does not restore it**. A delayed node also loses its lease, and its
successor still waits only 500 ms for stray requests, which is the likely remaining cause. The next section closes that gap.

The coverage was a second problem: neither cluster had recovered 10 s after the last delay. Resetting thousands of
connections at once and reopening them probably keeps the network congested.

## Delayed requests of a former owner
`PacketDelayTest` delays one node's packets by 2 s in a user-space relay: first all of them, then only those to the pods while
the node is paused, and again while it is killed. With the successor's wait of 500 ms, 66 requests exceeded the limit over
HTTP/1.1 and 21 over HTTP/2. On the simulated clock, transit times of 3 s failed the first seed.

| Option | Successor's permits after the last renewal | Verdict |
| --- | --- | --- |
| Wait 3 s for stray requests | None until 4.8 s | Safe, but a stalled pod's second timeout then ends after 7.8 s. Available as `--standby-permits 0` |
| Wait 500 ms if the old owner's kernel answers a probe, else 3 s | All at 2.3 s after a kill or pause | Not built. A probe shows that the path to a peer is empty, not the path to the pod, so two of the three cases above would remain |
| Limit each owner to 7 unanswered requests per pod | 3 at 1.8 s, the rest at 4.8 s | Chosen. The first three need no bound on the delay |

An answered request has arrived, so only unanswered ones can arrive after the lease. Limiting those leaves the rate at 10 a
second, and delays only the 8th to 10th request of a burst, until the first responses. A visit in the reference world
requests five posts at once.

With this change the test had no excess request in three runs of each protocol, and 1,500 seeds of `RandomFaultTest` with
delays of up to 3 s passed. A longer bound is not free: each further second postpones the full permits and a node's start by
one second, and lengthens a handover by two.

## On separate machines again
Six nodes served 10 homepages a second over HTTP/1.1 (7f9844d). Three had their packets delayed by 1.5, 1.2 and 2 s in turn, and two
were partitioned. None of 13.7 million requests exceeded the limit, and coverage was 99.90%. Eight entries were timeouts of working pods,
all at one simulator, which had run out of file descriptors.

At 20 a second, three simulator machines were overloaded: in that run and the next their listen queues overflowed and they dropped
4-17% of their outgoing packets. Coverage fell to 69%, and **one pod saw 14 requests in a second**. The likely cause is a request that
the server's kernel acknowledged but its process read only after the timeout. With twelve simulator machines the limit held.

## Requests behind the congestion window
At 3d6e407, with other fault tests running beside it, `PacketDelayTest.keepsThePodLimitOverHttp2` recorded 3 excess requests, and
printed only that count. A violation now lists its arrivals, their senders, the preceding faults and the simulator's own stall.

The guess was a request that waits one delayed round trip for the congestion window. A plain socket behind the relay, with the
client's options and a delay of 2 s from time 0, confirms that the kernel does this:

| Writes until 1.2 s | Bytes that arrived 2 s after their write | At 4.0 s |
| --- | --- | --- |
| 500 bytes every 20 ms, BBR | 5,500 | 24,500 |
| The same, Reno | 5,000 | 25,000 |
| 1,000 bytes every 300 ms, BBR | 2,000 | 2,000 |

The first retransmission timeout cuts the window to one segment, so even a quiet connection sends nothing new until the first
acknowledgement. That one also stops `TCP_USER_TIMEOUT`, 200 ms before it would fire. The true bound is therefore one round trip for
each window of buffered bytes, plus the one-way delay, and no socket option limits it. A running owner resets such a connection
after 900 ms and a killed one's kernel does so at once, but a paused one cannot.

| Option | Verdict |
| --- | --- |
| A longer arrival bound | No constant is enough, and every failover would stay longer on 3 permits |
| A shorter `TCP_USER_TIMEOUT` | It caused [congestion collapse](http-congestion.md), and never fires once TCP has adapted to the delay |
| Read `TCP_INFO` before every flush, and write only what the window takes | Exact, but a system call per flush, and at most one window per tick on a fast path |
| The same, only while confirmations take over 100 ms | Chosen. A busy, healthy connection pays nothing, and a quiet one a call of about 1 µs per flush |

Requests that do not fit wait in the pool, before their authority check. No handover time changed. What is written in the first 100 ms of a
delay can still exceed the window.

`ArrivalBoundTest` requests 500 documents half a second into a delay of 2 s. In three runs of each version, beside other load, all 500 were
still in transit 3 s after their write before the change, and the test's maximum of one held after it. Its first form paused a node 1.5 s
into the delay and counted arrivals from 3 s after the pause. The old code passed that.

This explains a broken bound, but not with certainty that one failure. In the test's usual timing the successor has all permits only
at 5.8 s, so an arrival at 4.0 s is harmless. It takes a third round trip, a layout retired just before the pause (the previous fault's
node is still rejoining then), or a simulator stall of about a second in addition.

## Requests in a server's socket buffers
Linux keeps received bytes readable after a reset, even on a connection that is still in the accept queue. `SuspendedServerTest` blocks a
server's only thread for 8 s: over HTTP/1.1 it then read **30** requests for one pod at once. Its HTTP/2 case passed, for a reason
not established; a stopped simulator process shows that violation too.

A request whose connection this node resets now keeps its permit until the server's process shows that it reads. The difficulty is a
pod whose permits are all held, at an origin with no other traffic.

| Evidence | Verdict |
| --- | --- |
| A response to a later request | Used: free at a busy origin. A server without descriptors still answers on old connections, so a request on a new one needs a response on a newer one |
| A request with a reserved permit | Each unanswered one is one more in the buffer |
| Half-closing the request's own connection | Exact, but a thread that is blocked in a stalled pod's handler never sees it, and a pod that recovers would stay locked out |
| Half-closing a new, empty connection | Used. It passes through the accept queue, only the process can answer it, and it is no request |

One fetcher asked one pod for 20 documents a second, with a timeout of 3 s, through a fault of 12 s. One run each, beside other load:

| The simulator | Most requests in a second, before | After | First response after the fault, before | After |
| --- | --- | --- | --- | --- |
| Stopped, HTTP/1.1 | 30 | 10 | 0.1 s | 1.7 s |
| Stopped, HTTP/2 | 20 | 10 | 0.1 s | 1.6 s |
| Without file descriptors, HTTP/1.1 | 30 | 10 | 0.5 s | 0.2 s |

A stalled pod at a working server gets its permits back as before: at a busy origin the evidence precedes
the timeout, and a probe adds two round trips. While permits are held no request can time out, so the probe's silence marks the pod
unavailable instead; otherwise its queue would wait for the deadline.
