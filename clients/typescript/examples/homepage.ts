// Streams a query, prints its first page, fetches the second, and lists documents that were not read.
// Usage: npx tsx typescript/examples/homepage.ts SERVER[,SERVER...] QUERY_FILE TOKEN_FILE
import { readFile } from "node:fs/promises";
import { LtqClient, type Bindings } from "@ltq/client";

const PAGE_SIZE = 5;

const [servers, queryFile, tokenFile] = process.argv.slice(2);
if (!servers || !queryFile || !tokenFile) {
  console.error("expected the arguments SERVER[,SERVER...] QUERY_FILE TOKEN_FILE; `ltq demo --serve` prints them");
  process.exit(2);
}

const client = new LtqClient({ servers: servers.split(","), getToken: () => readFile(tokenFile, "utf8") });
const stream = client.streamQuery(
  { query: await readFile(queryFile, "utf8"), reachability: { rule: "demand" } },
  { onRetry: (cause) => console.error(`Retrying: ${cause.message}`) },
);

let queryId = "";
for await (const event of stream) {
  if (event.type === "accepted") queryId = event.id;
  if (event.type === "progress") console.error(`${stream.rows.length} rows from ${event.documentsRead} documents`);
  if (event.type === "end") console.log(`The answer is ${event.status} and has ${event.rowCount} rows.`);
}

printRows("Page 1", stream.rows.slice(0, PAGE_SIZE));
printRows("Page 2", (await client.getRows(queryId, { start: PAGE_SIZE, limit: PAGE_SIZE })).rows);

const { documents } = await client.getManifest(queryId, { outcomes: ["failed", "skipped"] });
console.log(`${documents.length} documents failed or were skipped:`, documents.slice(0, 3));

function printRows(title: string, rows: readonly Bindings[]): void {
  console.log(title);
  // console.table escapes the control characters in pod text.
  console.table(
    rows.map((row) => ({ created: row.created?.value, author: row.authorName?.value, post: row.post?.value })),
  );
}
