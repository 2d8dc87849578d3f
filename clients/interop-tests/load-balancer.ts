import { once } from "node:events";
import { createServer, request as sendRequest, type IncomingHttpHeaders } from "node:http";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";

export interface RecordedCall {
  method: string;
  url: string;
  headers: IncomingHttpHeaders;
  body: string;
}

/** Relays each call to the next of `upstreams`, without health checks, and records it. */
export async function startLoadBalancer(upstreams: readonly string[], port: number) {
  const calls: RecordedCall[] = [];
  let nextIndex = 0;
  const server = createServer((request, response) => {
    const { method = "", url = "", headers } = request;
    const relayCall = (body: string) => {
      calls.push({ method, url, headers, body });
      const target = new URL(url, upstreams[nextIndex++ % upstreams.length]);
      const upstream = sendRequest(target, { method, headers, agent: false }, (reply) => {
        pipeline(reply, response.writeHead(reply.statusCode ?? 502, reply.headers), () => undefined);
      });
      upstream.on("error", () => response.destroy()).end(body);
      response.on("close", () => upstream.destroy());
    };
    text(request).then(relayCall, () => response.destroy());
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return { calls, close: () => server.close().closeAllConnections() };
}
