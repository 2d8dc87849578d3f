# With `--sign-in` and client credentials, the command cannot read its query again on a cluster without an issuer

**Open,** without an attempt in code. Found by an independent test of the clients, run by a model. Script: `clients-sign-in-command-loses-query`.

**Cause.** Without an issuer, a query belongs to its DPoP key, and each process generates a new one. So `--resume` gets `query_not_found`, and a repeated `--idempotency-key` starts a second query.

**Possible fix.** A key that is derived from the client secret would be the same in each process. It would also never change, and let every pod test guesses of the secret. Without `--sign-in`, or with `--issuer`, both options work.
