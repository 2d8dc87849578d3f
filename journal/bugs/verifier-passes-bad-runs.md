# `ltq verify` passed records that prove nothing

**Found by** an independent test of values, run by a model: `values-verifier-accepts-bad-runs`.

**Symptom.** A run was `VERIFIED` although a proxy had cancelled its queries, the pods' report had been erased, or a query file was empty.

**Cause.** The record said neither how many queries it should hold nor which period the report should cover, and any `cancelled` was accepted.

**Fix.** A generator records its query count and its duration, and the verifier compares both. A cancellation is a violation, since no generator cancels.

**Test.** `RunScorerTest`.
