/** A JWT's user. The claims are not verified, so they may only tell tokens apart. */
export interface UserClaims {
  iss?: string;
  webid?: string;
  sub?: string;
}

/** Returns no claims if `token` is not a JWT. */
export function readUserClaims(token: string): UserClaims {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    const { iss, webid, sub } = JSON.parse(new TextDecoder().decode(bytes)) as UserClaims;
    return { iss, webid, sub };
  } catch {
    return {};
  }
}

/** Returns a key that all tokens of one user share, or undefined if `token` names no user. */
export function findUserKey(token: string): string | undefined {
  const { iss, webid, sub } = readUserClaims(token);
  const subject = webid ?? sub;
  return subject === undefined ? undefined : JSON.stringify([iss, subject]);
}
