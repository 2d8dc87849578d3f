import { PodAccessError } from "./pod-access.js";

/** A provider's page may cut a popup off from its opener, but not from a channel of the app's origin. */
const CHANNEL_NAME = "ltq-pod-access";

/** Opens an empty popup. Browsers allow that only during a click, so it must precede any request. */
export function openPopup(): Window {
  const popup = window.open("about:blank", "_blank", "popup,width=560,height=720");
  if (!popup) throw new PodAccessError("the browser blocked the popup; call requestPodAccess in a click handler");
  return popup;
}

/** Returns the URL at which the authorization with `state` has ended. */
export function waitForRedirect(state: string, signal: AbortSignal): Promise<URL> {
  const channel = new BroadcastChannel(CHANNEL_NAME);
  return new Promise<URL>((resolve, reject) => {
    signal.throwIfAborted();
    signal.addEventListener("abort", () =>
      reject(new PodAccessError("no access was granted", { cause: signal.reason })),
    );
    channel.addEventListener("message", ({ data }: MessageEvent<string>) => {
      const url = new URL(data);
      if (url.searchParams.get("state") === state) resolve(url);
    });
  }).finally(() => channel.close());
}

/** Call this on the page at `redirectUrl`. It passes the provider's response to the app and closes the popup. */
export function completePodAccess(): void {
  new BroadcastChannel(CHANNEL_NAME).postMessage(location.href);
  window.close();
}
