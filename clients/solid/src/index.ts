export { requestPodAccess, type PodAccessOptions } from "./authorization.js";
export type { DpopCredential } from "./credential.js";
export { PodAccessError, type PodAccess } from "./pod-access.js";
export { completePodAccess } from "./popup.js";
export { createPodAccess, type SessionTokens } from "./session-tokens.js";
