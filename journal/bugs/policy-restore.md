# The documented ways to restore or repeat a policy failed

**Found by:** Independent tests of the operator's tools and of the guards, run by models. Scripts:
`operator-policy-restore`, `guards-api-guard-gaps`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node with the cluster's origins in another order exited | Lists were compared in order | `FetchPolicy.isEquivalentTo` compares sets |
| A policy without `issuers` got 500 | The field stayed null | The cluster keeps its issuers. An empty list would lock all users out |
| A saved policy got 409 on a new cluster | Its version had to equal the cluster's | A version that the cluster has not reached can only come from another cluster, and is accepted |

**Cost:** A mistyped, too high version is no longer refused.

**Tests:** `MembershipProtocolTest.runningClusterAcceptsItsOptionsInAnotherOrder`,
`NodeTest.restoresThePolicyOfALostClusterOrAnEarlierRelease`.
