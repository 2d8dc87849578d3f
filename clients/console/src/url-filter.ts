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
  const iri = decodeUrl(text);
  const [, profileIri, podIri] = WEB_ID.exec(iri) ?? [];
  const substring = iri.replace(/#.*/, "").toLowerCase();
  const entries = allEntries.filter(({ url, discoveredFrom = "" }) =>
    podIri
      ? decodeUrl(url).startsWith(podIri) || decodeUrl(discoveredFrom) === profileIri
      : decodeUrl(url).toLowerCase().includes(substring),
  );
  if (entries.length > 0 || !/^https?:\/\/.+\/./.test(iri)) {
    return { description: podIri ? `, in ${podIri} or linked from the profile` : "", entries };
  }
  return {
    description: ". The query did not reach this URL. Containers above it, if any, are listed.",
    entries: allEntries.filter(({ url }) => url.endsWith("/") && iri.startsWith(decodeUrl(url))),
  };
}

/** The manifest has a URL as its link spells it, whereas a browser copies it with percent-escapes. */
function decodeUrl(url: string): string {
  try {
    return url.includes("%") ? decodeURI(url) : url;
  } catch {
    // An escape is incomplete or not UTF-8.
    return url;
  }
}
