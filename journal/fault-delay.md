# Which waits extend a deadline

## Problem

On separate machines, one of 535 healthy queries skipped a document at its deadline. It arrived 6 s after 2 s of packet delay
on one node had ended, and 3 s after that node had rejoined. Its follow lists took 3 s, and its fault delay was 1.1 s. The logs
were not kept. **That query was not reproduced, and its cause is still unknown.** The search found a different gap.

## Method

Three nodes in network namespaces served 4 small homepages a second, with other load on the machine. The simulator's slow documents were
turned off, so no response took over 400 ms. Temporary tracing logged each request whose latency exceeded the growth of its query's fault
delay by 700 ms, and at the owner the time in the pod's queue, in the pool and on the wire. The nodes' packets were delayed in turn by
2 s, 2 s and 450 ms. Each column is one run.

| Requests with over 700 ms uncounted | Before | After |
| --- | --- | --- |
| During 16 s of 450 ms delay, in which the node stays a member | 13,767 | 32 |
| In the 2 s in which the second delay ends | 544, by up to 2.4 s | 0 |

Only silence counted as fault delay. Under a constant delay, heartbeats arrive late but regularly. When the delay ends, the owner's reports
of its own fault delay arrive together, and since the executor dates each by its arrival, their union is one tick.

No query was partial in either run. Neither was any of 97 before and 98 after with slow documents, 60 follows and 450 ms on each node in turn.

## Options

| Option | Outcome |
| --- | --- |
| Use the one-way queueing delay that admission already has | Blind to the outbound direction, and to a connection that was opened during the delay |
| Add a round trip to each result | Too late for a deadline that passes meanwhile, and omits the delayed node's requests to its pods |
| Treat a slow connection as silent, for the sessions with an open request on it | Scans all request tables on every tick, just when nodes are overloaded |
| The same for every session that has used the connection | Chosen. It also replaces the scan for a silent owner |

Each heartbeat carries the receiver's clock less the last timestamp it received, in 13 bytes. The two directions add up to the round trip. An
older node skips the frame. The rule extends more than was lost, and a slow network may never recover, so it is limited to 60 s per query.

## What was excluded for the original query

| Wait | Finding |
| --- | --- |
| TCP recovering, on peer or pod connections (BBR) | From the end of each 2 s delay, no traced response took over 450 ms on the wire, and after 2 s no peer batch was 150 ms late. The separate machines' network may differ |
| Connecting to pods after the rejoin | At most 49 ms in the pool |
| A returned request, a stale view, a missing peer connection | From the code: they wait in the router, which counts them |
| Five permits or fewer, also for a waiter that joins a queued request | From the code: counted |
| A request that is reset because its owner lost the lease | From the code: the owner does not count it. Only the slow connection now does. There was no delay by then |
| Six to nine permits, or the backlog after a handover | Not counted. Permits are held back for up to 15 minutes, and counting that would suspend load shedding |

After a rejoin, the traced requests were nearly all background requests in a pod's queue, with up to 2.2 s uncounted. Such requests also
reached 2.1 s some 18 s after the last delay.

One explanation fits without a further defect. A profile and up to nine follow lists need two rounds on five permits, and the second
round waits 1.1 s, which is the extension that was seen. One response in a hundred takes up to 2.5 s, which would be the rest.

## A member without a lease

The second delay began within 30 s of the first removal, so the removal timeout was doubled, and the onset's 2 s of silence removed nobody.
The node's renewals then arrived regularly, but each lease had expired before it was granted. Its pods were paused for all 17 s.
That wait was counted and every query was complete. But nothing bounded it: peers saw only that a heartbeat changed, and only the node knew the round trip.

| Option | Outcome |
| --- | --- |
| The node stops renewing after some seconds without a lease | Not built. It cannot tell its own delay from slow coordinators, so all members would stop together |
| Start the lease at the response | Not built. Successors could no longer bound its end, which the pod limit needs |
| The node reports late renewals in its heartbeat, and a timely peer removes it | Chosen |

A renewal is late above 600 ms, the lease less the renewal interval. At 790 ms a node still gets leases, but each lasts 5 ms.
The removal is that of a partitioned member, which assumes a fresh lease, so the pod limit does not depend on the report. Its timeout of 3 s is
[damped](removal-damping.md) like the others. It restarts whenever the observer is late itself, or several members and over a third of all are.
A late node does not rejoin. An older node ignores the field and never sets it.

On the simulated clock (`LateRenewalTest`), members with delays of 750 ms to 3 s were still in the view after 60 s, and are now removed.
In one run with three real nodes and other load, the node with the second delay was removed 8.3 s after its onset, with the doubled timeout.
All 105 accepted queries were complete and verified.

The nodes of that run logged 109 complete executions, and no query id ended twice. The other four had no rows, read about 300 documents and
fit the closed loops of `PodSaturation`, whose queries are not recorded. Those are normally partial after 3 s, but a fault extends their deadline.

## On separate machines

At 3577955, a delay of 1.2 s began 21 s after another node's removal. The late node was removed 8.7 s after its onset. All 590 accepted queries of that run were
complete, and the record verified. Sampled coverage was 99.89% although nothing was skipped or failed. The likely cause is the measure: it assumes
that a request meets the links of the second in which it was sent or of the next, and delayed packets meet later ones.
