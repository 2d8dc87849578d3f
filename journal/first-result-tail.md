# The tail of the first result

## Problem
On [sixty virtual machines](where-the-time-goes-paced-loops.md), 2.6% of the first results took over 1.5 times their floor, where 1% may. On one quiet machine the same code is well within the bound.
Seven tenths of the late queries' waits came before the seed's request or after the last response. Clients and pods cannot see what happens in those intervals.

## Question for separate machines
Which stage takes that time, and what stalls it: the host, the collector, the log's disks, a queue in ltq, or the load generator? One machine does not show the tail, so it cannot answer.
Twenty nodes with the reference load per node are enough, since the stages and the hosts are the same as with sixty.

## Second question
The waits turned out to be at the owners, whose loops saturate whenever the collector or the host takes a core. Which of these shortens them, and at what cost in CPU time:
more loops, shorter ticks, a lower priority for the collector, or fewer shard moves? The stalls occur only on virtual machines, so the same twenty nodes run each variant.
