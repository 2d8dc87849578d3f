export { LtqClient } from "./client.js";
export { LtqError, type ErrorCode } from "./error.js";
export type { CallOptions, ClientOptions, ResumeOptions, SubmitOptions } from "./options.js";
export type * from "./protocol.js";
export type { QueryResult, QueryStream } from "./query-stream.js";
