/** Settles as `operation` does, unless `signal` is aborted first. `operation` need not observe the signal. */
export function raceWithSignal<T>(operation: T | Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const rejectOperation = () => reject(signal.reason as Error);
    if (signal.aborted) rejectOperation();
    signal.addEventListener("abort", rejectOperation);
    void Promise.resolve(operation)
      .then(resolve, reject)
      .finally(() => signal.removeEventListener("abort", rejectOperation));
  });
}

/** Awaits the `result` of the app's callback `name`. Throws the reason of `signal`, or a TimeoutError after `timeoutMs`. */
export async function awaitCallback<T>(
  name: string,
  result: T | Promise<T>,
  timeoutMs: number,
  signal: AbortSignal | undefined,
): Promise<T> {
  const controller = new AbortController();
  const forwardAbort = () => controller.abort(signal?.reason);
  const timer = setTimeout(
    () => controller.abort(new DOMException(`no result from ${name} for ${timeoutMs} ms`, "TimeoutError")),
    timeoutMs,
  );
  if (signal?.aborted) forwardAbort();
  signal?.addEventListener("abort", forwardAbort);
  try {
    return await raceWithSignal(result, controller.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", forwardAbort);
  }
}

export async function waitForDelay(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  signal?.throwIfAborted();
  await new Promise<void>((resolve) => {
    const endWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endWait);
      resolve();
    };
    const timer = setTimeout(endWait, delayMs);
    signal?.addEventListener("abort", endWait);
  });
  signal?.throwIfAborted();
}
