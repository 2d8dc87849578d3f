# Cold start

## Problem
Four fresh nodes offered 10 homepages a second gave a first result at 8.5 times the floor at p99, and three nodes at 7 a second 11-21 times. The first queries
load and interpret the whole path of a document, and every query waits for every owner.

## Design
Since abf7f9c a node runs queries through a private two-node cluster in its own process for 8 s before it joins. It then starts with a small
[admission window](admission-window.md). The JDK's ahead-of-time cache is not used; it needs JDK 25, and ltq also runs on 17.

## What remains
Eight seconds do not finish the compiler's work. On three virtual machines offered 15 homepages a second from the first moment, the first ten seconds refused 60% and had
p99 ratios of 3.25 for the first result and 2.74 for the rows. The next twenty refused 28%, at 1.79 and 1.92. On 60 machines the compiler still used 0.12 cores per node after 100 s.

## A longer warm-up does not help
Six machines were offered 40 homepages a second from the first moment, above their warm capacity of about 30. One run each:

| Warm-up | Documents that it read | Accepted in the first minute | Compiler in the first 80 s, cores |
| --- | --- | --- | --- |
| 8 s | 35,000 | about 12 a second at first, and 25 after a minute | not measured |
| 35 s | 600,000-1,260,000 | 21 a second | 0.23-0.34 |
| 25 s, with speculative compilation turned off (`-XX:PerMethodTrapLimit=0`) | 230,000-660,000 | 19 a second | 0.24-0.40 |

In all three, the first seconds had p99 ratios of 3-4 for the first result. The guess was that real queries invalidate the warm-up's code. But the last run had only 172 deoptimizations
in 20,000 compilations: the compiler works on code that the warm-up never reaches, such as the API and the log, or has not reached yet. A warm-up that helps would have to be a real query through a real cluster.

## Handshakes between cold nodes
[The independent check](independent-check.md#at-6a3b17e-on-separate-machines) found cold nodes that stopped responding. Each concurrent call to a registrar opened a TLS connection, up to 4,096 per peer,
so a slow peer got ever more handshakes. Those calls now queue for a pool of their own. Four cold nodes on six cores were offered queries with keys and proofs for 40 s, twice per version.
The versions ran side by side and then swapped cores.

| Version | Successful calls | Calls that ended in silence |
| --- | --- | --- |
| 6a3b17e | 3,156 and 2,949 | 4,668 and 4,773 |
| A pool of 32 | 9,684 and 9,457 | 28 and 27 |

The size was not tuned, and no test guards it. Hundreds of calls still get 503 in the first 30 to 40 s. Forwarded streams still take a connection each; HTTP/2 between nodes would remove those handshakes too.
