# One `Retry-After` paused all undiscovered pods of an origin

- **Found by** a review of [an earlier fix](retry-after-ignored.md), which raised the longest pause after a 503 from 5 s to 10 minutes.
- **Symptom:** at an origin without a pod pattern, one pod's refusal got the documents of all pods with an unknown storage root skipped.
- **Cause:** such URLs share one limit, and so shared its pauses.
- **Fix:** the refused URL's top-level directory takes the whole pause, also at its next owner. The rest of the origin pauses for 5 s
  per paused directory, so a server that refuses everything is asked ever less often.
- **Cost:** a server that means its whole origin gets some requests for other directories. Undiscovered pods under one directory, such as
  `/pods/`, still pause together; a pod pattern separates them.
- **Tests:** `PauseTest.pausesOtherDirectoriesOfUndiscoveredOriginOnlyBriefly` and `lengthensPauseOfUndiscoveredOriginWithEachDirectoryThatRefuses`.
