# Under `demand`, a blocked user's pod got requests with the user's credential

- **Found by** an independent test, run by a model.
- **Symptom:** with `sn:follows?` in `feed.rq`, the posts of a user who was blocked but not followed were fetched.
- **Cause:** a chain led through the block list in `NOT EXISTS` to `?author`, and on to the outer patterns. Its guard had the outer
  pattern `?me sn:follows ?author` only if that was one step from a term of the chain. So any `?`, `+`, `*` or second step lost it.
- **Fix:** a chain gets no guard for a scope if it uses a negated pattern that is not among that scope's conditions. The scope's own
  chains reach every term of its solutions, or the query would have no guards at all.
- **Failed attempt:** dropping every chain from another scope, which would cover `OPTIONAL` with `!BOUND` too. `DemandPropertyTest` passed, but a
  document that only an `OPTIONAL` leads to can hold an outer pattern's triple (`GuardScopeTest.guardNeedsNoDocumentThatOnlyOptionalFinds`).
- **What remains:** a query without guards follows what `query` follows, as `--explain` says.
- **Test:** `GuardScopeTest.fetchesNoTermThatOnlyANegationSupplies`.
