# Spent proofs and idempotency keys were forgotten

**Found by:** Independent tests of the guards and of storage, run by models. Scripts: `guards-proof-flood-evicts-records`,
`storage-power-loss-forgets-keys`, `storage-key-expires-before-query`.

**Symptom:** A spent DPoP proof was accepted again, and a repeated key started a second query: after another user's 70,000
calls, after a power loss, and after a late resume.

**Causes and fixes:**

| Cause | Fix |
| --- | --- |
| A full table evicted the oldest record of any user | Nothing is evicted. A user may hold eight records per free slot, so one user fills at most 8/9 of the table, and a user with few records is served until it is full. A fixed quota would have refused one busy backend on an idle cluster |
| The journal was never synced, and a failed write was ignored | A vote for a proposal waits for the sync, which concurrent votes share. A registrar that cannot write abstains. The directory and the member list are synced too |
| A key's lifetime was fixed, but a takeover or an outage prolongs its query | An expired key is removed only once its query has no log. Every 10 s, a registrar with expired keys lists the ledgers and the claim index, and renews the keys that these still cover |

**Not chosen:** One `findWriter` per expired key, which at 400 queries a second is 1,200 syncs of the coordinators a second.

**Cost:** A keyed query and a DPoP call wait for one more sync, and get 503 if two of their three registrars have a full
disk. The table may take an eighth of the heap instead of a sixteenth. At 400 queries a second with a key and five proofs
each, 844,000 records are live: by calculation 42,000 on each of 60 nodes, and a heap of 2.3 GiB on each of three.

**Tests:** `KeyRegistryTest.refusesOnlyTheUserWhoFillsTheTable` and `acceptsNoProofThatTheJournalCannotStore`,
`BindingStorageTest.expiredKeyLastsAsLongAsItsQueryAlsoAcrossRestart` and `opensJournalOfVersion020`,
`RetentionTest.selectsTheIdOfATakenOverQueryUntilItsLogIsDeleted`. Only the script shows the sync itself.
