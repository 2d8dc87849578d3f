export const QUERIES_PATH = "/v1/queries";

/** Returns the path of query `id` followed by `suffix`. Undefined parameters are omitted. */
export function formatQueryPath(
  id: string,
  suffix = "",
  parameters: Record<string, string | number | undefined> = {},
): string {
  const search = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined) search.set(name, String(value));
  }
  const queryString = search.toString();
  return `${QUERIES_PATH}/${encodeURIComponent(id)}${suffix}${queryString && "?"}${queryString}`;
}
