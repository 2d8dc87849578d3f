# Memory that was charged to nobody

**Found by** an independent load test, run by a model. Scripts: `load-announced-bodies-exhaust-heap`, `load-sparql-memory`,
`load-previews-exhaust-heap`, `load-compiled-queries-exhaust-heap`.

**How it showed.** Nodes ran out of heap or froze under requests that were within all limits.

| What grew | Fix | Test |
| --- | --- | --- |
| Large bodies that an owner had announced and not yet sent | They share an eighth of the heap. A body without room is dropped, and its request is returned once room is reserved | `AnnouncedBodiesTest` |
| One escaped copy of a term per CSV or XML cell | The cells of a row share the copy | `SpreadsheetFormulasTest` |
| A query's decoded preview | Charged to the query | `ResourceLimitTest.chargesPreviewToItsQuery` |
| The syntax tree and plan | Charged to the query, at the 100 bytes per character of the densest known text | `ResourceLimitTest.chargesCompiledQueryUntilItStops` |
| What a query allocated in its last slice before a wait, because each slice charged the size before it | A slice charges its own result | `ResourceLimitTest.chargesPreviewToItsQuery` |

**Cost.** A dropped body is requested from its pod a second time. A long comment is charged like a `VALUES` block.

**Not changed.** Bodies that an owner has parsed bypass the executor's budget. Each is at most 128 KiB, and a query that expects a
quarter of that budget sends no requests.
