# Admission through transient delays

## Problem
Sixty machines offered 400 homepages a second (97f8f3a0) refused 7%, with a core idle on each. A series of all nodes' metrics, every 3 s, showed three causes.

| Observation | Cause |
| --- | --- |
| Every 31-33 s the mean delay rose to 17-22 ms for 3 s. The window fell by up to 40%, and the refusals came afterwards, at a delay of 4-8 ms | The collector's 30 s timer ran on a third of the nodes at once, since all had started together |
| For 10-15 s, half of the queries were refused at a utilization of 0.3-0.5, and the window did not change | One node's queue had passed 150 ms |
| After the loss of a zone at 60% of the capacity, the window fell from 116,000 to 16,000 and needed 30 s to return | The takeovers' backlog lasted 6 s |
