import { LtqError, type ErrorCode } from "./error.js";

/** For the responses of a proxy or load balancer, which have no problem body. */
const CODES_BY_HTTP_STATUS: Partial<Record<number, ErrorCode>> = {
  401: "invalid_token",
  413: "request_too_large",
  429: "busy",
  502: "unavailable",
  503: "unavailable",
  504: "unavailable",
};

export interface Problem {
  code: ErrorCode;
  detail: string;
}

export function parseJsonObject(text: string): object {
  try {
    const value: unknown = JSON.parse(text);
    if (typeof value === "object" && value !== null) return value;
  } catch {
    // Reported below, together with the other JSON values.
  }
  throw new LtqError("invalid_response", `expected a JSON object, got ${JSON.stringify(text.slice(0, 80))}`);
}

/** Parses a whole body. Over HTTP/1.0, as behind nginx, a cut connection looks like the end of the body. */
export function parseJsonBody(body: string): object {
  try {
    return parseJsonObject(body);
  } catch (cause) {
    if (!/^\s*(\{|$)/.test(body)) throw cause;
    throw new LtqError("unavailable", `the response was cut after ${body.length} characters`, { cause });
  }
}

export function parseProblem(response: Response, body: string): LtqError {
  const hasProblemBody = response.headers.get("Content-Type")?.startsWith("application/problem+json");
  const problem: Partial<Problem> = hasProblemBody ? parseJsonBody(body) : {};
  const retryAfter = response.headers.get("Retry-After") ?? "";
  return new LtqError(
    problem.code ?? CODES_BY_HTTP_STATUS[response.status] ?? "invalid_response",
    problem.detail ?? `${response.url} responded with HTTP ${response.status}`,
    { retryAfterMs: /^\d{1,5}$/.test(retryAfter) ? Number(retryAfter) * 1000 : undefined },
  );
}

/** Yields the non-empty lines. An unterminated last line is the remainder of a cut stream and is discarded. */
export async function* splitLines(chunks: AsyncIterable<string>): AsyncGenerator<string, void> {
  let incompleteLine = "";
  for await (const chunk of chunks) {
    let startIndex = 0;
    for (let endIndex; (endIndex = chunk.indexOf("\n", startIndex)) >= 0; startIndex = endIndex + 1) {
      const line = incompleteLine + chunk.slice(startIndex, endIndex);
      incompleteLine = "";
      if (line.trim() !== "") yield line;
    }
    incompleteLine += chunk.slice(startIndex);
  }
}

export async function joinChunks(chunks: AsyncIterable<string>): Promise<string> {
  let text = "";
  for await (const chunk of chunks) text += chunk;
  return text;
}
