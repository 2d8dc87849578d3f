# When a timeout is the pod's

## Problem
In a ten-minute HTTP/2 run on 60 nodes, 61 of 575 manifests listed working pods as `timeout`, nearly all at two origins. Each
simulator machine served two. Three of the entries were kept, all from one origin.

The first guesses were slow documents, which have only 500 ms to spare, and a drifting clock on that machine. Recomputing the world
refutes both for those three: they take 201, 302 and 382 ms, and their pods did not stall at any time in the run. So something
held them for over 2.6 s, or a connection could not be established for 3 s. One node's 29,891 retries point to the network path,
because `TCP_USER_TIMEOUT` was 300 ms. The records cannot tell the two apart, and both reproduce.

## Method
`FetchBenchmark` at 14,000 documents/s over 64 origins, with its server in another network namespace, behind a TUN relay that
forwards at most 40,000 packets/s each way. The other cores were busy. Figures are documents of working pods that were missed, of
about 220,000, in one run each. `PacketDelayTest` repeats the first case with a whole cluster.

| Fault, HTTP/2 | Before | With evidence | And longer connect timeouts |
| --- | --- | --- | --- |
| Outgoing packets delayed by 1.5 s, for 2 s | 275 | 0 | |
| Server stopped for 2 s | 122 | 1 | 0 |
| Incoming bandwidth cut to 300 KB/s for 6 s: a queue of 5 s, then loss | 110,303 | 95,520 | 3,240 |

## Options
1. Time out only if the connection has received something lately. A congested connection receives all the time, only late.
2. Stop a clock per connection while its round trips are slow. Every distant origin would then get longer timeouts.
3. Two pieces of evidence per request: when it had arrived, and a round trip that began one timeout after that. Chosen.

Each piece may be 200 ms off. A busy origin supplies both with its ordinary responses, so its stalled pods time out after 3 s
without a probe. A quiet HTTP/2 connection gets a PING for each. HTTP/1.1 has no PING: `TCP_INFO` says when the request was
acknowledged, and enabling keepalive makes the kernel probe at once. Both are used only once a request is overdue. They show that
the server's host is live, so over HTTP/1.1 a stall of the server's process still counts, rightly, against the pod.

In the third case most timeouts came from reconnecting. TCP gave up, the next attempt took over 3 s, and that failed the origin's whole
queue. If TCP gives up while bytes still arrive, attempts now do not time out for 15 s.

Over HTTP/1.1 the same fault left each single origin silent for 3 s, with 51,958 timeouts. `CongestionDetector` discounts silence
while all of a loop's responses are late, which left 604. It changed nothing over HTTP/2.

The cluster test, whose connections are quiet, then found two gaps in the rule for silence. Over HTTP/1.1 it ran from the write even
after a late TCP acknowledgement; it now runs only from a probe. Over HTTP/2 it ignored that TCP was making slow progress; two round
trips, as TCP estimates them, are now subtracted. It also timed out the hub's 10 MB profile, whose transfer needs many round trips.
A receiver has no reliable measure of those, so each 32 KiB of a body now restarts the timeout. So does the head, since
even a small body can follow it by a round trip.

One more HTTP/1.1 run timed out a small document of 379 ms, 3.3 s after its late confirmation. The cause was not established. BBR pacing or a lost
segment fits, because a server's retransmission timeout is 4.5 s after one round trip of 1.5 s. So a timeout now also waits for TCP's
upper estimate of that connection's round trip.

## Connecting
An attempt had a fixed timeout of 3 s and then failed the origin's whole queue. A black-box check saw both consequences: a query with
a fetch timeout of 1 s waited for 3 s, and one that arrived during the attempt failed before its own timeout.

1. Give an attempt the timeout of the request that caused it. Attempts are shared, so one query would decide for the others.
2. Give it the longest timeout in the queue. One query could then tie all others to a dead attempt for a minute.
3. Let no attempt's timeout fail a request. The pool measures how long the origin has been silent, and every 100 ms each waiting
   request compares that, or its own wait if shorter, with its timeout. Chosen.

The silence is on the clock that excludes the loop's stalls, and is zero under the two congestion rules above. Each new step restarts
it, because DNS, TCP, TLS and the preface are four round trips to a distant origin. A step that a replacement merely repeats does
not, or a server that accepts and then hangs would outlast any timeout above 3 s. Attempts are still replaced after at most 3 s,
but one stays open beside its replacements, so that a slower handshake can succeed.

`blamesNoPodForDelaysOverHttp1` later failed once, and its output was not kept. Reading the code gives three ways:

| Cause | Why it fits |
| --- | --- |
| The simulator stalls for 300-500 ms | It shares the test's JVM. Its kernel confirms the request, and a document of 2.5 s has no more to spare. An HTTP/2 PING would wait for the process |
| The delay begins during the hub's profile | The server's retransmission timeout cuts its window, so the next 32 KiB can take two round trips of 1.5 s. The client sends no data, so its round-trip estimate stays short |
| Connection attempts are replaced before their 1.5 s have passed | The origin's queue then failed after 3 s. One attempt is now retained |

A failure now prints the simulator's longest stall and the faults during the query, beside the entry's URL. Those distinguish the cases.

Only the first could be reproduced. Other load ran on the machine in all these experiments:

| Experiment | Result |
| --- | --- |
| The test beside 8 busy loops on 10 cores (three runs), or 4 on 4 cores (two runs) | Passed |
| One fetcher, with the delay beginning while a body of 0.1-10 MB was being written | All 25 bodies arrived |
| One fetcher, 58,530 requests of up to 2.5 s and 10 MB, through 77 periods of delay, on cold and warm pools | One timeout, for which the server had run out of memory |
| The test with the simulator's JVM paused for 0.8 s every 3 s, once per protocol | Passed |
| The same for 1.5 s every 4.5 s | HTTP/1.1 failed with a `timeout` of a working pod; HTTP/2 passed |

So a stall of the simulator is the likely cause, though the original failure cannot be examined. The fetcher was not changed: that pod did
hold the request for over 3 s, and HTTP/1.1 cannot tell a stalled process from a slow document.

## What remains
- An origin from which nothing arrives for a whole timeout cannot be told from one that hangs.
- A request can now be answered although it arrived more than a timeout after its write: 4.3 s was seen under a delay of 1.5 s,
  probably because a retransmission timeout had shrunk the congestion window. The verifier assumed otherwise, and now allows an
  arrival until the query's end.
