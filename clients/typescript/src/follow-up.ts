import type { SubmitOptions } from "./options.js";
import type { QueryRequest, RdfTerm } from "./protocol.js";

/** The default of `maxAgeSeconds`, so that a next page is no older than a cached document may be. */
const NEXT_PAGE_REUSE_SECONDS = 60;

export interface ReuseOptions {
  /** The greatest age of an earlier query's document that is used without a request. */
  reuseSeconds?: number;
}

/** `reuseSeconds` is 0 by default. */
export interface RefreshOptions extends SubmitOptions, ReuseOptions {
  /** URLs that are read past every cache, such as the container of the user's new post. */
  changed?: string[];
}

/** `reuseSeconds` is 60 by default. */
export interface NextPageOptions extends SubmitOptions, ReuseOptions {}

/** `prefetch`, `changed` and `reuseSeconds` concern one query, so none is inherited from `request`. */
export function createRefreshRequest(request: QueryRequest, previous: string, options: RefreshOptions): QueryRequest {
  const { changed, reuseSeconds } = options;
  return { ...request, retainDocuments: true, previous, changed, reuseSeconds, prefetch: undefined };
}

export function createNextPageRequest(
  request: QueryRequest,
  previous: string,
  parameters: Record<string, RdfTerm>,
  { reuseSeconds = NEXT_PAGE_REUSE_SECONDS }: NextPageOptions,
): QueryRequest {
  const pageRequest = { ...request, parameters: { ...request.parameters, ...parameters } };
  return createRefreshRequest(pageRequest, previous, { reuseSeconds });
}
