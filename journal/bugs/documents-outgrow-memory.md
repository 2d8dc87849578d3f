# A query through a hub fails for memory instead of ending as partial

Found by an independent test of load, run by a model. Scripts: `load-hub-under-demand`.

## Symptom
With `maxDocuments` of 150,000, a homepage through a hub ended with `memory_limit_exceeded` under `demand`.

## Cause
Each document read adds terms, held links and rows of two evaluators. Only `maxDocuments` and the timeout stopped the traversal, so the
memory limit was reached first.

## Fix
Fetching stops once a query of over 1,000 documents has used three quarters of its memory, if its pending documents would exceed the rest at
the same size each. They are skipped with `max_documents`.

With that alone, the script failed with `cpu_limit_exceeded` on a machine that was loaded threefold, so the rule covers CPU time too.

## Cost
A query whose later documents are smaller than its earlier ones can be partial although it would just have fitted.

## Test
`TraversalBudgetTest.endsAsPartialBeforeDocumentsExhaustMemory` and `endsAsPartialBeforeDocumentsExhaustCpuTime`.
