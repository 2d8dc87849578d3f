import type { ManifestEntry } from "@ltq/client";

/** Captures the profile document and, in it, the pod: the document's container, or the parent of `profile/`. */
const WEB_ID = /^((https?:\/\/[^#]+?\/)(?:profile\/)?[^/#]*)#/;

export interface UrlMatches {
  /** Follows the number of matches. */
  description: string;
  entries: ManifestEntry[];
}

/**
 * A WebID matches its pod and the documents discovered from its profile. Other text matches as a substring. A URL
 * without any match selects the containers above it, whose outcomes may explain why it was not reached.
 */
export function filterByUrl(allEntries: readonly ManifestEntry[], input: string): UrlMatches {
  const text = input.trim().replace(/^<(.*)>$/, "$1");
  // The manifest has URLs, whereas rows have IRIs, which may have an upper-case host or non-ASCII characters.
  const url = /^https?:\/\/.+\//i.test(text) && URL.canParse(text) ? new URL(text).href : text;
  const [, profileUrl, podUrl] = WEB_ID.exec(url) ?? [];
  const substrings = [text, url].map((value) => value.replace(/#.*/, "").toLowerCase());
  const entries = allEntries.filter((entry) =>
    podUrl
      ? entry.url.startsWith(podUrl) || entry.discoveredFrom === profileUrl
      : substrings.some((substring) => entry.url.toLowerCase().includes(substring)),
  );
  if (entries.length > 0 || !/^https?:\/\//.test(url)) {
    return { description: podUrl ? `, in ${podUrl} or linked from the profile` : "", entries };
  }
  return {
    description: ". The query did not reach this URL. Containers above it, if any, are listed.",
    entries: allEntries.filter((entry) => entry.url.endsWith("/") && url.startsWith(entry.url)),
  };
}
