# Two timeouts of working servers after a node's route had changed

Seeds 201 and 206 of the simulated route change, the only failures among seeds 100-299 at c63869e6. In both, the route lost packets for 1-2 s and the node kept its lease.

| Seed | Cause | Fix | Test in `RouteFaultTest` |
| --- | --- | --- | --- |
| 201 | The rest of an HTTP/1.1 body awaited the server's retransmission. [Such a request is repeated](../cluster-simulation.md#a-body-lost-in-a-route-change) if TCP has given up on another connection, but those were all on other event loops | The loops share that evidence | `repeatsRequestWhoseBodyWasCut…` |
| 206 | The route worked again 0.5 s or more before "No connection". TCP repeats a SYN after 1 and 3 s, and the pool's replacements had backed off, so nothing tested it in that time | One more attempt starts after 3 s of silence, 0.2 s before that counts as a default timeout | `connectsAfterALossThatIsShorter…` |

If no other connection of the node fails during the loss, the body of seed 201 still times out. It cannot be told from a pod that stalls in mid-body,
and repeating every such request would double the timeout of those pods. `timesOutBodyThatWasCutByALossThatNoConnectionNoticed` is the expected failure.
