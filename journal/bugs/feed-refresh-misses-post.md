# The documented feed refresh lost posts

**Found by** an independent test of the clients, run by a model: `clients-feed-refresh-misses-post`.

**Cause.** The example refreshed from the time of the newest row. A page is no snapshot, so a post that was written after its container had been read could be older than that row, and no later call asked for it.

**Fix.** A refresh reloads the range that is shown, from its oldest row on. A margin before the newest time was rejected: it would have to cover the cache's age, partial answers and every pod's clock. The feed app needed no change, because its refresh has no lower bound.

**Cost.** A refresh takes one query for each shown page.

**Tests.** `ExamplesTest.feedPagesAndRefreshesWithoutReadingOldPosts`. The script had a copy of the example's calls, and now runs the manual's own code.
