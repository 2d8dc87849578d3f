// Preloaded into Community Solid Server: logs the arrival time of each request to the file that REQUEST_LOG names.
require("../loopback-only.cjs");
const { subscribe } = require("node:diagnostics_channel");
const { appendFileSync } = require("node:fs");

subscribe("http.server.request.start", ({ request }) => {
  appendFileSync(process.env.REQUEST_LOG, `${process.hrtime.bigint()} ${request.method} ${request.url}\n`);
});

// The test's JVM holds the other end of standard input, so the server does not outlive it.
process.stdin.on("end", () => process.exit()).resume();
