# Batching the event stream

On 60 machines a packet cost about 100 µs of kernel and tunnel CPU, whatever its size. An event stream wrote once per group
commit of the log and once per heartbeat, and a forwarded stream does so twice.

The first row or preview and the `end` event are still written at once, because the score depends on them. The rows between
them wait up to 50 ms for others, and the heartbeat interval went from 250 ms to 400 ms. A longer delay would use up the
bound for 90% of the rows, whose floor is about 1.3 s.

| one homepage of about 700 rows, four times in a row on a new cluster | chunks received |
| --- | --- |
| before | 92, 87, 87, 82 |
| after | 72, 48, 46, 44 |

The two changes were measured together. By arithmetic, the heartbeat accounts for 9 of the chunks saved in a 6 s query.

## The delay is gone
The log's group commit already batches rows, so this delay came on top of that one. On 24 machines at 120 homepages a second,
removing it lowered the median ratio for 90% of the rows from 1.08 to 1.04, and the nodes used 1.64 cores against 1.67 (one interval of 20 s
each; the second also lowered the priority of the query threads). Rows are written as soon as they are durable. The longer heartbeat
interval stays.
