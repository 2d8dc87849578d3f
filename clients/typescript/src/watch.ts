import { waitForDelay } from "./abort.js";
import type { LtqClient } from "./client.js";
import { LtqError, type ErrorCode } from "./error.js";
import type { ReuseOptions } from "./follow-up.js";
import { MAX_TIMER_DELAY_MS, requireRange, type CallOptions } from "./options.js";
import type { QueryResult } from "./query-stream.js";
import { RowTracker, type RowChanges } from "./row-tracker.js";

const DEFAULT_INTERVAL_MS = 30_000;
const MIN_BACKOFF_MS = 1000;
const MAX_BACKOFF_MS = 60_000;
/** Each delay is up to this share longer, so that clients do not refresh together. */
const JITTER_SHARE = 0.25;
/** A later refresh may succeed after each of these. */
const TEMPORARY_CODES: ErrorCode[] = ["busy", "unavailable", "query_not_found", "required_document_unavailable"];

/** `reuseSeconds` is 0 by default. */
export interface WatchOptions extends CallOptions, ReuseOptions {
  /** The time from the end of one refresh to the next, plus jitter. Default 30,000. */
  intervalMs?: number;
}

/** The result of a refresh, and its difference from the previous update. */
export interface WatchUpdate extends QueryResult, RowChanges {}

/** Implements `QueryResult.watch`. */
export async function* watchResult(
  client: LtqClient,
  initial: QueryResult,
  options: WatchOptions,
): AsyncGenerator<WatchUpdate, never> {
  const { intervalMs = DEFAULT_INTERVAL_MS, reuseSeconds, signal, onRetry } = options;
  requireRange("intervalMs", intervalMs, 1, MAX_TIMER_DELAY_MS / 2);
  const addJitter = (delayMs: number) => delayMs * (1 + Math.random() * JITTER_SHARE);
  const loadDocuments = async (id: string) => (await client.getManifest(id, { signal, onRetry })).documents;
  const initialDocuments = await loadDocuments(initial.id).catch((error: unknown) => {
    if (!isTemporary(error)) throw error;
    return undefined;
  });
  const tracker = new RowTracker(initial.rows, initialDocuments);
  let latest = initial;
  let backoffMs = intervalMs;
  let delayMs = addJitter(intervalMs);
  for (;;) {
    await waitForDelay(delayMs, signal);
    let changes: RowChanges | undefined;
    try {
      latest = await latest.refresh({ reuseSeconds, signal, onRetry }).collectResult();
      if (tracker.needsManifest(latest.rows)) {
        changes = tracker.applyAnswer(latest.rows, await loadDocuments(latest.id));
      }
      backoffMs = intervalMs;
      delayMs = addJitter(intervalMs);
    } catch (error) {
      if (!isTemporary(error)) throw error;
      const doubledMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      backoffMs = Math.max(doubledMs, intervalMs, error.retryAfterMs ?? MIN_BACKOFF_MS);
      delayMs = addJitter(backoffMs);
      onRetry?.(error, delayMs);
    }
    if (changes) yield Object.assign(latest, changes);
  }
}

function isTemporary(error: unknown): error is LtqError {
  return error instanceof LtqError && TEMPORARY_CODES.includes(error.code);
}
