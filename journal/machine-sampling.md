# Sampling where a machine's time goes

## Problem
The table in [where-the-time-goes.md](where-the-time-goes.md) took three scripts and manual arithmetic. The sampler had to be told the
measured interval in advance, counted all cores of a machine even for a pinned process, and lost the time of threads that ended.

## Options
They were compared by reasoning; only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Nodes export the counters in `/metrics`, and the generator collects them | Needs no further process, but cannot measure an earlier release, and says nothing of the simulators' machines. A starved node would also miss its samples |
| Two readings, at the start and the end of the measurement | Loses a node that dies or joins in between |
| A process per machine that appends the increases of every 2 s | Chosen. The score cuts out its own interval, and a process counts for as long as it was sampled |

A process's machine is the set of cores that it may use, so one method serves pinned processes and separate machines.

Threads are grouped by their name without its number, and those with under 2% of both the CPU time and the switches form the row `other`. A list of
known names would have given finer labels, but would be wrong after each change of the thread layout. `other` is the process's total minus the listed rows, so it includes
threads that ended between two readings. Linux keeps only 15 characters of a name.

The report gives no limit for CPU time, because [the prototype's](data-plane-prototype.md) holds only for the machines that it ran on.

## A check
With three nodes on three shared cores, the thread rows summed to 253 µs per document. The generator, from the processes' own metrics, found 264 µs including the
coordinator, which the samples put at 0.07 cores, or 9 µs.
