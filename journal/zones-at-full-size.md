# A zone's loss on sixty machines

## Questions
[Six nodes on one machine](zones.md#checked) survive the loss of a zone, at a load that says nothing about capacity. With 60 nodes, 20 owners hand over their pods at once, and the survivors repair a third of all logs beside 90% of their own capacity.

1. One zone of three is cut off at 240 homepages a second. Does every accepted query end, when is 90% of the load served again, and does the return cause a second dip?
2. The same, when the zone loses power and restarts.
3. The warm-up for those runs offers 400 a second. With simulators chosen by their stolen time, is [the standing backlog of four origins](where-the-time-goes-median-admission.md#why-the-last-ones-were-last) gone?
4. What does a homepage cost under `demand` at 1,000 a second, when each query has 59 peers?
