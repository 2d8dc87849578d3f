import type { PodCredential } from "./protocol.js";
import { findUserKey } from "./token-claims.js";

const MAX_OWNER_COUNT = 10_000;
const POLL_INTERVAL_MS = 500;

/** The credentials with which a client's latest queries began. A query without a token belongs to its credential. */
export class OwnerCredentials {
  readonly #credentialsById = new Map<string, PodCredential>();

  addCredential(id: string, credential: PodCredential): void {
    if (!this.#credentialsById.has(id)) this.#credentialsById.set(id, credential);
    for (const oldestId of this.#credentialsById.keys()) {
      if (this.#credentialsById.size <= MAX_OWNER_COUNT) return;
      this.#credentialsById.delete(oldestId);
    }
  }

  findCredential(id: string): PodCredential | undefined {
    return this.#credentialsById.get(id);
  }
}

/** Supplies the app's current credential. */
interface CredentialSource {
  getPodCredential(): Promise<PodCredential | undefined>;
}

/**
 * The credential of one stream: the one that its caller gave, or else the latest of `getPodCredential`.
 * Invariant: from the query's acceptance on, a later credential is used only if it has the same user.
 */
export class StreamCredential {
  readonly #fixed: PodCredential | undefined;
  readonly #owners: OwnerCredentials;
  #sent: PodCredential | undefined;
  /** Without an issuer, this credential owns the idempotency key, and the query whichever attempt has started it. */
  #first: PodCredential | undefined;
  #isSubmitted = false;
  #isPolling = false;
  #nextPollMs = 0;

  constructor(fixed: PodCredential | undefined, owners: OwnerCredentials) {
    this.#fixed = fixed;
    this.#owners = owners;
  }

  /** Returns the credential for an attempt to submit the query and, if that renews an earlier attempt's, the first one. */
  async selectForSubmission(
    source: CredentialSource,
  ): Promise<{ podCredential: PodCredential | undefined; owner: PodCredential | undefined }> {
    this.#isSubmitted = true;
    const podCredential = this.#recordSending(this.#fixed ?? (await source.getPodCredential()));
    if (!hasSameUser(this.#first, podCredential)) this.#first = podCredential;
    const isRenewed = JSON.stringify(this.#first) !== JSON.stringify(podCredential);
    return { podCredential, owner: isRenewed ? this.#first : undefined };
  }

  /** Returns the credential for a resume of the query `id`. */
  async selectForResume(source: CredentialSource, id: string): Promise<PodCredential | undefined> {
    const current = this.#fixed ?? (await source.getPodCredential());
    const previous = this.#sent ?? this.#owners.findCredential(id);
    const isUserUnknown = !previous && !this.#isSubmitted;
    return this.#recordSending(this.#fixed ?? (isUserUnknown || hasSameUser(previous, current) ? current : previous));
  }

  recordAcceptance(id: string): void {
    const owner = this.#first ?? this.#sent;
    if (owner) this.#owners.addCredential(id, owner);
  }

  get isPollDue(): boolean {
    return !this.#fixed && this.#sent !== undefined && !this.#isPolling && performance.now() >= this.#nextPollMs;
  }

  /** Calls `sendRenewal` if the query's user has a newer credential. It never throws. */
  async pollRenewal(
    source: CredentialSource,
    sendRenewal: (credential: PodCredential) => Promise<void>,
  ): Promise<void> {
    this.#isPolling = true;
    try {
      const current = await source.getPodCredential();
      if (current && hasSameUser(this.#sent, current) && JSON.stringify(current) !== JSON.stringify(this.#sent)) {
        await sendRenewal(current);
        this.#sent = current;
      }
    } catch {
      // The query keeps the credential that it has, and the next poll tries again.
    }
    this.#isPolling = false;
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
  }

  #recordSending(credential: PodCredential | undefined): PodCredential | undefined {
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    return (this.#sent = credential);
  }
}

function hasSameUser(first: PodCredential | undefined, second: PodCredential | undefined): boolean {
  return first !== undefined && second !== undefined && findUser(first) === findUser(second);
}

/** Returns undefined for an opaque token, so that two opaque tokens count as one user's. */
function findUser(credential: PodCredential): string | undefined {
  switch (credential.type) {
    case "bearer":
    case "dpop":
      return findUserKey(credential.token);
    case "client_credentials":
      return JSON.stringify([credential.type, credential.issuer, credential.clientId]);
    case "withheld":
      return credential.type;
  }
}
