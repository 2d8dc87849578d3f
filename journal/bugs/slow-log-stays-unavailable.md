# A slow log kept its query, and others, unavailable

**Found by** reading, in independent tests of the core and of the server, run by models. Shown in unit tests only.

| Symptom | Cause | Fix |
| --- | --- | --- |
| If an interrupted query's log took over 3 s to read, its status and its repeated key got 503 forever | Each call timed out, and the query that it had read was discarded | `LocalQueries` caches it under the log's writer, so a takeover anywhere invalidates the entry |
| Retries queued up, each for a whole read | A lookup outlived its call | A timeout cancels a lookup that has not begun |
| 32 blocked recoveries held up the calls for all running queries | `findWriter` shared their threads | Reads from the coordinators alone have their own pool |

**Cost.** Interrupted queries take space in the cache of ended ones. A node has up to 32 more threads.

**Tests.** `InterruptedLogTest`, `SlowReadTest`.
