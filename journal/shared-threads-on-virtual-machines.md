# Shared threads and the steadier window on virtual machines

## Questions
A wake-up costs several times more on virtual machines than on one host, and only there do single nodes lose cores for minutes. Twenty-one nodes with the reference load per node show both.

1. Do [shared threads for the loops](shared-loop-threads.md) lower the CPU time there without lengthening the tails?
2. Does the admission window now survive the collector's cycles, and [the loss of a zone](zones-at-full-size.md#the-zone)?
