import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

export type Responder = (response: ServerResponse) => void;

export interface RecordedRequest {
  /** The method and the request target. */
  line: string;
  authorization: string | undefined;
  body: unknown;
}

/** Serves `listener` on an ephemeral loopback port. */
export async function startHttpServer(listener: RequestListener): Promise<{ url: string; close: () => void }> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    close: () => server.close().closeAllConnections(),
  };
}

/** Starts a node that answers request N with `responders[N]`, and further requests with the last responder. */
export async function startMockNode(context: TestContext, ...responders: Responder[]) {
  const requests: RecordedRequest[] = [];
  const server = await startHttpServer((request, response) => {
    void text(request).then((body) => {
      const responder = responders[requests.length] ?? responders.at(-1);
      requests.push({
        line: [request.method, request.url].join(" "),
        authorization: request.headers.authorization,
        body: body ? JSON.parse(body) : undefined,
      });
      responder?.(response);
    });
  });
  context.after(server.close);
  return { url: server.url, requests };
}

export function formatLines(...values: object[]): string {
  return values.map((value) => JSON.stringify(value) + "\n").join("");
}

export function respondWith(...values: object[]): Responder {
  return (response) => response.end(formatLines(...values));
}

export function respondAndStall(...events: object[]): Responder {
  return (response) => response.write(formatLines(...events));
}

export function respondWithProblem(status: number, code: string, retryAfterSeconds = 0): Responder {
  return (response) =>
    response
      .writeHead(status, { "Content-Type": "application/problem+json", "Retry-After": retryAfterSeconds })
      .end(JSON.stringify({ status, code, detail: `detail of ${code}` }));
}
