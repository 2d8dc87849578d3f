# A returned request lost its wait, so its query skipped documents

Found by seed 100 of `ClusterSimulationTest.keepsPromises` at 475b7714.

**How it showed.** A query that ran through three changes of owner listed three documents of a working pod as `deadline`.

**Cause.** Its seed was in a popular pod, and was sent after about 7 s in that pod's queue. The owner had just been isolated, so the response was lost.
The successor queued the request again, and the seed arrived 15.7 s after the query's start. The wait at an owner counted as fault delay
if the connection closed, but not if the owner returned the request. That gap was read from the code; the trace does not show which path this request took.

**Fix.** Both cases count, also at the executor's own fetcher (`ClusterSession.recordLostHold`).

**Cost.** A shard move extends the deadlines of the queries with a queued request there by that request's wait. The share of extended queries was not measured again.

**Not changed.** Shared requests are served in order of arrival, whatever their distance from the seeds. That probably explains the 7 s.

**Test.** `ClusterFetcherTest.countsWaitOfReturnedRequestAsFaultDelay`. The fix changes every later trace, so the seed itself proves nothing.
