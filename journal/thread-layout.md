# Threads of a node

## Problem
A node ran queries, pod connections and peer connections on the same four event loops. On 60 machines at 250 homepages a second,
those loops woke 6,000 times a second and waited in the kernel's run queue for about as long as they ran, although a core was idle.

## Options
Four groups of 13 or 14 nodes ran side by side in one warm cluster (b6aaae6), so they saw the same load. Figures are the
process's CPU use in cores, in two intervals of 20 s. In the second, a loop without tasks slept until the next multiple of 5 ms
instead of waiting for its sockets.

| Layout | Waiting for sockets | Polling every 5 ms | Wake-ups of the loops per second |
| --- | --- | --- | --- |
| 4 shared loops | 1.65 | 1.66 | 6,100 and 3,700 |
| 3 shared loops | 1.64 | 1.61 | 5,200 and 3,300 |
| 2 network loops and 2 query loops | 1.45 | 1.33 | 5,000 and 2,600 |
| 4 shared loops with ZGC | 1.75 | 1.79 | 5,400 and 4,100 |

Separate loops save 12% alone. The likely causes are larger batches on fewer network loops, and less code and data competing
for each core's cache. An earlier run had suggested a gain from three shared loops; this one shows none.
