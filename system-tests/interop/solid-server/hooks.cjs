// Preloaded into Community Solid Server: logs the arrival time and a token hash of each request to the file that REQUEST_LOG names.
require("../loopback-only.cjs");
const { subscribe } = require("node:diagnostics_channel");
const { createHash } = require("node:crypto");
const { appendFileSync } = require("node:fs");

subscribe("http.server.request.start", ({ request }) => {
  const arrivalNanos = process.hrtime.bigint();
  const tokenHash = createHash("sha256").update(request.headers.authorization ?? "").digest("hex");
  appendFileSync(process.env.REQUEST_LOG, `${arrivalNanos} ${request.method} ${request.url} ${tokenHash}\n`);
});

// The test's JVM holds the other end of standard input, so the server does not outlive it.
process.stdin.on("end", () => process.exit()).resume();
