# The console showed or exported wrong results

**Found by** an independent test of the console, run by a model. There is no script.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rows without `?post` became one card, and a second text was dropped | A card showed its first row only, and unbound values shared a key | Such a row is its own card; a card has all texts and names |
| A download during a top-k query had only a header | The page showed provisional rows, and exported final ones | It exports the rows that it shows, as partial |
| Exactly 100,000 rows were "Truncated", with 0 documents | The last allowed row caused the cancellation | The next row does, and the count comes from the cancellation's status |
| A partial `ASK` exported `false` | CSV has no place for the label | An unknown answer has no export |
| "No reachable document failed" beside "failed 1" | The counts include speculative entries | The summary names them |
| The End key erased the history | "Clear history" was the list's last option | It is a button |

**Tests.** `console.test.ts`. Its check of a partial `ASK` asserted the exported `false`, and now asserts that there is no export.
