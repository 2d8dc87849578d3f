// Gives Comunica ltq's pod limit: a pod has a fixed number of permits, each free again a second after its response began.
const RELEASE_DELAY_MILLIS = 1005;

export class PodLimiter {
  #podsByRoot = new Map();
  #podPathPattern;
  #requestRate;

  /** `podPath` has a `*` for the pod's name. The other URLs of an origin count as one pod. */
  constructor(podPath, requestRate) {
    this.#podPathPattern = new RegExp(`^${podPath.replace("*", "[^/]+")}`);
    this.#requestRate = requestRate;
  }

  async fetch(url, init) {
    const pod = this.#getPod(url);
    if (pod.freePermitCount > 0) pod.freePermitCount--;
    else await new Promise((resolve) => pod.waiters.push(resolve));
    try {
      return await fetch(url, init);
    } finally {
      setTimeout(() => (pod.waiters.length > 0 ? pod.waiters.shift()() : pod.freePermitCount++), RELEASE_DELAY_MILLIS);
    }
  }

  #getPod(url) {
    const root = url.origin + (this.#podPathPattern.exec(url.pathname)?.[0] ?? "");
    if (!this.#podsByRoot.has(root)) this.#podsByRoot.set(root, { freePermitCount: this.#requestRate, waiters: [] });
    return this.#podsByRoot.get(root);
  }
}
