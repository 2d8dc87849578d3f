import type { ManifestEntry } from "@ltq/client";

/** Captures the profile document and, in it, the pod: the document's container, or the parent of `profile/`. */
const WEB_ID = /^((https?:\/\/[^#]+?\/)(?:profile\/)?[^/#]*)#/;

export interface UrlFilter {
  /** Follows the number of matches. */
  description: string;
  matchesEntry: (entry: ManifestEntry) => boolean;
}

/** A WebID matches its pod and the documents discovered from its profile. Other text matches as a substring. */
export function parseUrlFilter(input: string): UrlFilter {
  const [, profileUrl, podUrl] = WEB_ID.exec(input.trim()) ?? [];
  if (podUrl) {
    return {
      description: `, in ${podUrl} or linked from the profile`,
      matchesEntry: (entry) => entry.url.startsWith(podUrl) || entry.discoveredFrom === profileUrl,
    };
  }
  const substring = input.trim().replace(/#.*/, "").toLowerCase();
  return { description: "", matchesEntry: (entry) => entry.url.toLowerCase().includes(substring) };
}
