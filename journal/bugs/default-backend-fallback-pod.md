# A shared connection gave one pod's documents under another's URLs

- **Found by** an independent test, run by a model. Script: `providers-default-backend-fallback-pod`.
- **Symptom:** `complete`, with rows of the wrong pod. The default backend also got the user's token for hosts that it does not serve.
- **Cause:** samples of a few hosts enabled sharing for all. A default backend that has most hosts passes any sample.
- **Fix:** [each host is verified](../connection-sharing.md#verifying-each-host) before a credential or a result depends on the shared connection.
- **Tests:** `ConnectionSharingTest`, and `providers-shared-connections` against nginx.
