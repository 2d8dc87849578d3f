// A node:http2 server with default limits. Paths that end in .png are images of 300 KB, and all others are Turtle.
const { createServer } = require("node:http2");

const image = Buffer.alloc(300_000);
createServer((request, response) => {
  const isImage = request.url.endsWith(".png");
  response.setHeader("content-type", isImage ? "image/png" : "text/turtle");
  response.end(isImage ? image : "<> <urn:example:text> 'a' .");
}).listen(Number(process.argv[2]), "127.0.0.1", () => console.log("listening"));

// The test's JVM holds the other end of standard input, so the server does not outlive it.
process.stdin.on("end", () => process.exit()).resume();
