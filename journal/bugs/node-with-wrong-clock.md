# One node's wrong wall clock made working pods `unreachable`

- **Found by** an independent test of the storage, run by a model. Script: `storage-wall-clock-fails-pods`.
- **Symptom:** with one of three nodes two hours behind, 11 of 30 pods with a new certificate failed, in every node's queries.
- **Cause:** certificates are checked against the owner's clock, and no node compared its clock with the others'. The script's
  second case, a `Retry-After` date, is now measured from the response's `Date`.
- **Fix:** heartbeats carry the wall clock. A node that differs by more than 30 s from a majority hands over its pods
  (`ClockSkewDetector`). It compares heartbeats of one read, its own included, so a stale read makes no node look wrong.
  Certificate checks are unchanged, and leases still use no wall clock.
- **Cost:** the other nodes carry its pods. It stays ready, so it still judges its own clients' tokens by the wrong clock. Of two
  nodes, neither can be told to be the wrong one.
- **Test:** `ClockSkewTest`.
