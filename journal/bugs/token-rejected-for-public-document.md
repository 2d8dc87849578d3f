# A public document was `credential_rejected` at a server that rejects every token

- **Found by** an independent test, run by a model.
- **Cause:** a 401 to the request with the credential was final.
- **Fix:** the request is repeated without the credential. A 200 is read, as an `anonymous_copy` unless HTTP lets it serve any user. After any
  other result, the document is `credential_rejected` as before.
- **Cost:** each such document takes two of its pod's requests. A revoked token of client credentials is replaced only once a private
  document rejects it; until then, public documents can be anonymous copies.
- **Test:** `ExternalServerTest`.
