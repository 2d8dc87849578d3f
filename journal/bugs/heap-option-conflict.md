# `ltq cluster start` did not start with a heap size in `LTQ_JAVA_OPTS`

- **Found by** an independent test, run by a model. Script: `operator-heap-option-conflicts`.
- **Symptom:** `LTQ_JAVA_OPTS=-Xmx256m ltq cluster start --heap 1500m` failed, and so did a small `-Xmx` without `--heap`.
- **Cause:** the variable's options followed the children's own, so its `-Xmx` fell below their `-Xms`.
- **Fix:** children get neither option from the variable. A node's heap is `--heap`, or else the variable's `-Xmx`, or else 2g.
