export { LtqClient } from "./client.js";
export { LtqError, type ErrorCode } from "./error.js";
export type { NextPageOptions, RefreshOptions } from "./follow-up.js";
export type { CallOptions, ClientOptions, ResumeOptions, SubmitOptions } from "./options.js";
export type * from "./protocol.js";
export type { QueryResult, QueryStream } from "./query-stream.js";
export type { RowChanges } from "./row-tracker.js";
export type { WatchOptions, WatchUpdate } from "./watch.js";
