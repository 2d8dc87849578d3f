# Where the time goes at full size, with shared threads and a steadier window

## Questions for sixty machines
[Twenty-one nodes](shared-threads-on-virtual-machines.md) met all bounds at the reference load per node. Sixty have three times the peers, and always a few machines that lose half of their cores.

1. Do 60 nodes of 4 cores now serve 400 homepages a second within all bounds, and if so, for ten minutes?
2. What does b095ab57 do on the same machines?
3. What is served at twice that rate, and what does a homepage now cost under `demand`?
4. One zone loses power at 240 a second. Does every accepted query end, and when is the load served again?
