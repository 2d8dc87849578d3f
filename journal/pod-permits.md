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

## An open failure
At 3d6e407, with other fault tests running beside it, `PacketDelayTest.keepsThePodLimitOverHttp2` recorded 3 excess requests. It had
passed before, and the test keeps no request log, so the cause is a guess. A request can wait one delayed round trip for the congestion
window and then take 2 s itself, which passes the bound of 3 s; [fetch-timeouts.md](fetch-timeouts.md) saw an arrival after 4.3 s. A
running owner resets such a connection, but a paused one cannot. The next step is a run with the request log.
