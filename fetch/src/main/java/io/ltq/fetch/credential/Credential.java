package io.ltq.fetch.credential;

/**
 * A user's credential, ready for use toward pods.
 *
 * @param replayable whether its receiver could use it elsewhere, which restricts it to the bearer origins
 */
public record Credential(CredentialScope scope, boolean replayable, TokenSource tokenSource) {}
