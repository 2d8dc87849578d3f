# A change of the operator token blocked the rolling restart

**Found by:** An independent test of the operator's tools, run by a model. Script: `operator-token-rotation-blocks`.

**Symptom:** After the first node had restarted with a new token, no node became safe to stop.

**Cause:** The status call passed the caller's token to every member, and counted one that refused it as not running.

**Fix:** The node that is called checks the operator. Members give their load to any node on the forward port, which only
members can reach.

**Cost:** None.

**Test:** `NodeTest.reportsItsLoadToOtherNodesWithoutAToken`.
