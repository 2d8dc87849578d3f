# A repeated request lost its wait, so its query skipped documents

Found by seed 100 of `ClusterSimulationTest.keepsPromises` at 475b7714.

**How it showed.** A query that ran through several node faults listed three documents of a working pod as `deadline`.

**Cause.** Its seed was in a popular pod, and waited 5 s in that pod's queue. The owner was isolated just before it sent the request, and withdrew it when its lease ended.
The request was queued again, and the seed arrived 15.7 s after the query's start. The first wait was lost to the fault, but was no fault delay.

**Fix.** A request that ends because its node lacks authority counts the time since it joined the pod (`RetryPolicy`). With that change alone, the seed's query
gains 5.9 s and is complete.

**Wrong guess.** The first suspect was a request that its owner returns, whose wait counted only if the connection closed. The seed passed on later code with that fix,
but every trace had changed; tracing showed that its request was never returned. The gap was real, and is closed too (`ClusterSession.recordLostHold`).

**Cost.** A shard move extends the deadlines of the queries with a queued request there by that request's wait. That was [later narrowed](../handover-cost.md).

**Not changed.** Shared requests are served in order of arrival, whatever their distance from the seeds, which probably explains the 5 s.
An owner adds only the part of a lost wait that follows the session's last fault delay there, and nothing while another of its requests waits for authority.

**Tests.** `RouteFaultTest.countsWaitOfRequestThatIsWithdrawnAtLeaseLossAsFaultDelay`, `ClusterFetcherTest.countsWaitOfReturnedRequestAsFaultDelay`.
