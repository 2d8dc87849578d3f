# Parameters, required documents and incomplete patterns

Three request features for feeds. The options were compared by reasoning, and only the chosen ones were built.

## Parameters

Applications built queries by concatenation, with a city or a cursor that came from a pod.

| Option | Verdict |
| --- | --- |
| A trailing `VALUES` clause | Does not reach subqueries, `MINUS` or filters of inner groups, and gives the rule a variable where it needs a constant |
| Escape the term and edit the text | Safe only while the escaping agrees with the tokenizer, which resolves `\u0022` before it looks for quotes |
| Transform the syntax tree | Bypasses the tokenizer's limits on regular expressions and numbers, and can give trees that are no SPARQL, such as `BOUND("x")`, which `demand` could not publish |
| Replace tokens and parse again | Chosen. A value is one token that is never scanned, and the result passes the grammar and every limit |

The query is first parsed as written, so that its errors have their own positions and `?p^^xsd:int` does not become valid. Only a request with
parameters pays for the second parse. An ill-formed XSD value is refused, because a comparison with it would make a feed silently empty.

## Required documents

A block list makes a feed non-monotone: a preview showed a blocked user's post until the list arrived, and a failed list let it into the final rows.

The path is walked by the `path` rule's own extractor over a second document table. One automaton for both walks would have saved that copy, but
`match` and `solid` have none, and the walk would have depended on what `demand` holds back.

Reading the required documents strictly first would add their round trips to every first row. Other documents are therefore fetched and evaluated
meanwhile, up to a tenth of the budget, and only commits and previews wait. The required documents are pinned in the first record with rows or before it,
so a takeover cannot read a different list than the previews did.

A required link outside `within` is an error. Ignoring it would drop the block list without a sign, and reading it would cross a fence that the user set.

## Incomplete patterns

The first idea was to match the predicate of a failed document's link against the patterns. It cannot tell the author's name from a commenter's.
Walking the rule again at the end is exact, but with 6% of pods failing nearly every homepage would pay for it. Instead each document records the automaton
state in which it was reached, in two bytes, and each state knows the patterns that its chains can still use. Further states of a document are rare and go in a set.
