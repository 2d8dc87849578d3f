# Where the time goes at full size, with median-driven admission

## Questions for sixty machines
[Twenty nodes](first-result-tail.md) met the latency bounds outside a few incidents, whose causes have since been changed. How often incidents occur, and what 59 peers cost, shows only at full size.

1. Do 60 nodes of 4 cores serve 400 homepages a second for ten minutes within all bounds?
2. What does b095ab57 do on the same machines?
3. Offered 800 a second, how many does the new admission serve, and are they within the bounds?
4. What does a homepage cost under `demand` at 1,000 a second?

Every earlier run at this size was void, because one of 32 simulator machines fell behind when its host took two cores. These runs give each of the 64 origins its own machine of 3 cores.
