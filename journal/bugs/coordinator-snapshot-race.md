# A status request during a snapshot transfer corrupted a coordinator's database

**Found by** an independent test of the operator's tools, run by a model: `operator-coordinator-snapshot-race`.

**Symptom.** A returning coordinator stored a mixture of its old data and the leader's. Once it led, ended queries got 404 and nodes stayed unready.

**Cause.** The status thread called `QuorumPeer.getLastLoggedZxid`, which loads the files on disk whenever the database is not initialized, as during a transfer.

**Fix.** The thread reads the database's field, and gives no answer while the database is being replaced. Reporting the half-built database would understate the log, on which `VotingGuard` relies.

**Test.** `EnsembleRunnerTest`.
