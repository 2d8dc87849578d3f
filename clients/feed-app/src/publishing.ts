import type { LtqClient } from "@ltq/client";

const ACTIVITY_STREAMS = "https://www.w3.org/ns/activitystreams#";

/** Returns the containers in which the user `webId` can post. */
export async function listContainers(client: LtqClient, webId: string): Promise<string[]> {
  const query = `SELECT ?container { ?viewer <${ACTIVITY_STREAMS}streams> ?container } ORDER BY ?container`;
  const parameters = { viewer: { type: "uri", value: webId } } as const;
  const { rows } = await client.streamQuery({ query, parameters }).collectResult();
  return rows.flatMap(({ container }) => container?.value ?? []);
}

/** Writes to the pod directly, since ltq only reads. Returns the URLs that changed: the container and the new post. */
export async function publishPost(signedFetch: typeof fetch, container: string, text: string): Promise<string[]> {
  const response = await signedFetch(container, {
    method: "POST",
    headers: { "Content-Type": "text/turtle" },
    // A JSON string is also a Turtle string.
    body: `<> <${ACTIVITY_STREAMS}content> ${JSON.stringify(text)} .`,
  });
  if (!response.ok) throw new Error(`${container} refused the post with HTTP ${response.status}`);
  const location = response.headers.get("Location");
  return location ? [container, new URL(location, container).href] : [container];
}
