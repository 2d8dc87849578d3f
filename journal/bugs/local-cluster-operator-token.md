# `--data-dir` did not find a configured operator token

Found by an independent test of the clients, run by a model. Script: `clients-cli-operator-token-setting-ignored`.

**Symptom.** With `LTQ_OPERATOR_TOKEN_FILE` set for both commands, `cluster status --data-dir` failed after `cluster start`.

**Cause.** [`--data-dir` replaces that setting](option-precedence.md), but the directory had a token only if none was configured.

**Fix.** The launcher makes `operator-token` a symbolic link to the configured file. That also replaces the token of an earlier start.

**Test.** `LocalClusterTest`.
