# Bodies of 128 KiB or more timed out on Apache and node:http2

- **Found by** an independent test of documents and servers, run by a model. Script: `documents-http2-large-body-times-out`.
- **Symptom:** every byte of a body with `Content-Length` arrived, and the document was listed as `timeout`.
- **Cause:** the stream's window was opened to exactly the declared length. nghttp2 sends no frame on a stream without window, not even the empty one with END_STREAM.
- **Fix:** `Transfer.announceWindow` adds one byte when the window equals the declared length. The byte is not reserved, since a valid response never sends it.
  Granting it only after the last byte would have cost a round trip, and adding it to the initial window would have let every blocked body exceed its reservation.
- **Cost:** one more WINDOW_UPDATE for a body of exactly 128 KiB.
- **Test:** `ResponseHandlingTest.leavesWindowForEndOfStreamAfterDeclaredLength`.
