# The environment overrode the command line

**Found by** independent tests of values and of the operator's tools, run by models: `values-environment-overrides-data-dir`, `operator-cluster-start-precedence`.

**Symptom.** `ltq cluster policy --data-dir` changed the cluster that `LTQ_SERVER` named. `ltq cluster start --allow-anonymous=false` allowed anonymous queries.

**Cause.** `--server` won over `--data-dir` whatever its source. The launcher omits default values from a node's arguments, and the node inherited the variables.

**Fix.** `--data-dir` on the command line replaces a server and a token from elsewhere. The launcher's children inherit no option variable.

**Tests.** `RemoteQueryCommandTest.prefersDataDirectoryToOperatorVariables`. CI runs the script `operator-cluster-start-precedence`.
