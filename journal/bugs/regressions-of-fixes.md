# Regressions of the evaluation and document fixes

**Found by** an independent test of the fixes, run by a model.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `answers-star-subquery-exhausts-memory` | Every `SELECT *` subquery got a projection, so it was evaluated without the outer bindings | One of triple patterns, and filters on their variables, gets none | `ComplexityTest` |
| `documents-other-xml-fails-by-charset` | Any XML was transcoded before its root was read, and failed there | The root is read first | `DocumentParserTest` |
| `documents-redirect-latin1-location` | A `Location` that is not UTF-8 was decoded leniently, which named another URL | Its bytes are escaped | `RedirectTest` |

`LimitTest` and `PrivateDocumentTest` needed a regular expression that exceeds its limit. Theirs now has an answer, so it got a back reference.
