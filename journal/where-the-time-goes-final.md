# Where the time goes in release 0.4.0

## Questions for sixty machines
One machine holds five nodes of the reference size, and twenty-one machines have a third of the peers and of the slow hosts. So only the full size answers these.

1. Does the final code serve 400 homepages a second within all bounds for ten minutes? If not, which rate does, and what happens at twice that rate?
2. What do b095ab57, and the final code without `--direct-origin`, do on the same machines?
3. What does a homepage cost under `demand` at 1,000 a second?
4. What is served beside one node with 200 ms of packet delay, and after a zone is cut off?

Every earlier run of this size was void, because a simulator with two origins fell behind when its host took its time. These runs give each of the 64 origins a machine of its own.
