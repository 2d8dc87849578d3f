# `ltq cluster start --json-ld-context` did not start

- **Found by** [running the fixes on real processes](../known-bugs-of-0.3.0.md). The option is new in 0.4.0, and `ltq node` took it.
- **Cause:** the command passes its options to its nodes, and printed this one, the only map, as `{URL=FILE}`.
- **Fix:** each entry becomes an argument, with an absolute path.
- **Test:** `NodeOptionsTest`.
