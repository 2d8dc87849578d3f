# The rows that the console shows and holds

**Problem.** A running homepage showed 2 of 24 posts, with wrong counts. The console rendered `preview ?? rows`, on the wrong
assumption that a query has either previews or streamed rows. Under OPTIONAL it has both: liked posts stream, and a post without
likes waits for the end. Also, the page hung after 1.8 million rows.

| Option | Assessment; only the last was built |
| --- | --- |
| Final rows once there is one | Hides the posts without likes until the end |
| A large `previewRows` | Resends the whole answer up to four times a second, and is still a cut-off |
| Merge the preview into the final rows | 24 of 24 posts with their counts while the query runs, in a test with 346 rows |

The merge is a multiset union. The console cannot evaluate ORDER BY, so a provisional row follows its predecessor in the preview. Its
position can be wrong until the next preview, and rows that wait beyond the preview's end appear only when the query ends.

**Size.** Buffered events run as microtasks, so the console yields every 30 ms. That does not bound memory, so it cancels a query at
100,000 rows and says so. Paging through `/rows` would lift the limit, but works only after the end, and an export would still hold all
rows. The browser test, which exports the start of a cross product of 2.25 million rows, takes 3.3 s on three cores shared with the cluster.
