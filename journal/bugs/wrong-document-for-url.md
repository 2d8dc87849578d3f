# A URL led to the wrong document, or to a stale one

An independent test of documents, run by a model, found these. Each gave a `complete` answer.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `documents-idn-host-reaches-other-pod` | `java.net.IDN` implements IDNA2003, which maps ß to ss | ICU's UTS #46, as in browsers, for hosts beyond ASCII | `PodLocatorTest.mapsEverySpellingToItsPod` |
| `documents-redirect-location-misread` | Repeated fields were joined, absolute references kept their dot segments, and relative ones were parsed strictly | An equal repetition is ignored and a different one fails. The parsers' resolver handles every reference | `RedirectTest` |
| `documents-stale-response-reused` | `s-maxage` applied despite `private`, quoted commas split directives, and `Date` was not read | As RFC 9111 says. The five-minute limit is now checked on lookup, not only by eviction | `SharingTest.reusesOnlyFreshResponses`, `derivesAgeFromDate` |

**Costs:** ICU adds 15 MB to the distribution; its classes load with the first such host. The responses of a pod whose clock is behind are reused for a shorter time.
