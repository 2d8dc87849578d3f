# Streaming rows and previews from one set of operators

## Problem
A sent row is final, yet OPTIONAL, negation, aggregates and top-k have answers that later documents change. Previews must show those answers early, for all of
SPARQL, without a second implementation that could disagree with the first.

## Options
Only the third was built; the first two were rejected on paper.

1. **Run ARQ over the triples so far for each preview.** It needs every triple as Jena objects, repeats all joins each time and cannot be suspended.
2. **Signed rows with retractions.** Previews are always ready, but every operator needs a deletion path, and pays for it whether or not anyone asks for a preview.
3. **Append-only state with a checkpoint.** An operator returns what is final while the input is open, and the rest once it is closed. A preview saves the table
   lengths, closes the input, collects the rows and truncates the tables again. Finished joins are not repeated, so the cost follows the number of waiting rows and groups.

With a preview every 512 documents, previews were 52 of 534 profile samples of the ordered homepage query. Their price: streaming pauses while a preview is computed, and
terms that a preview computes stay in the dictionary, so a query gets no more previews once those reach 16 MB.

`GRAPH ?g` and `EXISTS` are defined as one evaluation per graph or outer row. Both became one evaluation whose rows carry an extra slot that names the graph or the
combination of outer values, so they stream through the same operators.

## What the tests found
- **A duplicate lost after two crashes.** Two documents give equal rows; one row is logged with its document. The successor may derive the other row first, subtract it as
  the logged one, and then emit the first with a document that is already pinned. Two rows now rest on one pinned document. 2,000 random cases missed this and 60,000
  found it. The supports of subtracted rows are now reported with the next emitted row.
- **COALESCE ignored variables.** Variables were a subclass of Jena's `ExprVar` that reads the current row, and Jena's COALESCE treated them as unbound. As functions
  without arguments they are always evaluated.
- **Jena 5.6 and the W3C suite disagree** on a trailing VALUES clause, which Jena joins after the expressions of SELECT, and on `xsd:boolean("0"^^xsd:boolean)`.
  The engine follows the suite.
- **The oracle has defects too.** ARQ misses solutions of `?s ^(:p/:q) ?o`, because it starts from the objects of `:p`; and its reference engine drops the left row of
  `OPTIONAL { FILTER(...) }` when the filter fails. The test oracle rewrites the algebra around both.

## Runaway regular expressions
Counting `charAt` calls is the usual way to bound `java.util.regex`, but `(a?|b?)` repeated 60 times backtracks at the end of the text without reading it. An empty lookahead
in each alternative makes the matcher ask for the text's length, which is counted too. With 64 million steps allowed, stopping took 0.8-1.2 s in a cold JVM on a busy
machine, so the limit is now 16 million.
