# `required` tolerated an extended profile that is not RDF

**Found by** a review of the fixes, run by a model, that compared them with the contract.

**Symptom.** A query with `required` had an answer and a hint although an extended profile was `not_rdf`, or `skipped` as `blocked_address`. The contract
makes both an error. A pod that serves its settings as `text/plain` could so make a blocked user appear in a `complete` answer.

**Cause.** [An earlier fix](required-preferences-file.md) tolerated these outcomes, to keep queries working for users whose profile links a homepage.

**Fix.** The contract decides where it speaks. Elsewhere, a query that worked in 0.2.0 gets its answer.

| The contract | Rule |
| --- | --- |
| Extended profiles in which the path looks "are then required too" | They fail the query like a document on the path. Its example names `query` and `demand`; `solid` and `all` look in them as well, so the same holds there |
| It does not name preferences files, or the profiles that a profile links | A hint if one is `denied`, `not_rdf`, `credential_withheld` or `blocked_address`, since these last. Any other failure is an error. A denied profile of a profile had been an error |
| The path looks where the rule does, and no rule looks outside `within` | A hint for a profile there. A document on the path stays an error, as in 0.2.0 |

The verifier follows the same table.

**Cost.** A query with `required` now fails for a user whose `foaf:isPrimaryTopicOf` or `rdfs:seeAlso` is an HTML page, where 0.2.0 answered. The changelog has the upgrade step.

**Tests.** `RequiredDocumentsTest.failsIfExtendedProfileIsUnavailable` and the cases beside it, which failed without the fix, and
`AnswerVerifierTest.rejectsAnswerIfRequiredDocumentOrItsExtendedProfileIsNotRdf`. They replace the cases that asserted the hint for an extended profile.
