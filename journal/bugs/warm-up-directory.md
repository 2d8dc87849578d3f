# The directory of an interrupted warm-up stayed on the disk

**Found by** an independent check of the cluster, run by a model.

**Cause.** Only a warm-up deleted the directory, so it stayed if the node was killed during one and restarted with `--warm-up 0s`.

**Fix.** A disabled warm-up deletes it too.

**Test.** `WarmUpTest.deletesFilesOfAnInterruptedRunEvenIfDisabled`.
