// Makes one call with the TypeScript client. Usage: client.mjs SERVER (query REQUEST_JSON | resume ID | manifest ID)
import { LtqClient } from "../../clients/typescript/dist/index.js";

const [server, call, argument] = process.argv.slice(2);
const client = new LtqClient({ servers: [server], getToken: () => process.env.LTQ_TOKEN });
if (call === "manifest") {
  console.log((await client.getManifest(argument)).documents.length);
} else {
  const stream = call === "query" ? client.streamQuery(JSON.parse(argument)) : client.resumeQuery(argument);
  for await (const event of stream) if (event.type === "end") console.log(stream.rows.length);
}
