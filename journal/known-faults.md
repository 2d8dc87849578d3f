# The known faults of f72c94a

## Problem
Most fixes had a test of one module, written with the fix. That shows neither that the release had the fault, nor that a user now gets the
right result. So every input, with some variations, was sent through the HTTP API or the command to f72c94a and to 40b3a2b.

Each cluster had three nodes with a heap of 1 GiB, on six cores of a shared machine. Pods and the issuer were mocks in Node 20, behind nginx 1.22
where it is named. The figures are from one run each, and count outcomes; they are no benchmark.

Every row ran on both commits. In the rows marked †, a mock imitated the Solid server. The inputs that stop nodes ran on f72c94a only at their
original size. The listed tests themselves were not run on f72c94a.

## Wrong answers
| Input | Test | f72c94a | Now |
| --- | --- | --- | --- |
| One more triple for signed-in readers, with 11 sets of fields | `SharingTest.sharesOnlyWhatHttpAllowsAtUndeclaredOrigin` | 1 row with 9 sets | 2 rows with all |
| An edit with the same ETag | `SharingTest.readsEditDespiteUnchangedEntityTagWithinMaxAge` | Old value | New value |
| `Age: 3000` | `SharingTest.reusesOnlyFreshResponses` | Reused | Fetched again |
| 404 without the credential | `SharingTest.distinguishesWithheldRejectedAndDenied` | `absent` | `credential_withheld` |
| N3 and RDFa that the server converts † | `RepresentationTest.makesServerConvertRdfaAndNotation3` | `not_rdf` | Read |
| `activity+json`, `text/n3`, `application/xml` | `DocumentParserTest`, `DocumentLoadingTest.readsGenericXmlAndJsonOnlyIfTheyAreRdf` | `not_rdf` | Read; N3 with a formula is a `parse_error` |
| JSON-LD that is not UTF-8 | `DocumentParserTest.rejectsInvalidUtf8WithItsLine` | U+FFFD | `parse_error` |
| No `close_notify` | `ResponseHandlingTest.requiresCloseNotifyAfterTlsBodyWithoutLength` | Read | `failed` |
| `GRAPH ?d`, in 9 forms | `ReachabilityRulesTest.queryRuleFetchesGraphVariable` | 2 right | 9 right |
| Extended profiles | `ReachabilityRulesTest.queryRuleReadsExtendedProfiles` | 1 name | 4 names |
| A control character as XML | `SparqlProtocolTest.refusesXmlForAControlCharacterAfterManyRows` | Ill-formed | 406 that names it |
| One of three nodes is killed | `RestartTest.reportsNoOtherNodeSafeToStopFromTheMomentOfAKill` | Safe to stop for 6 s | Not safe, from the first sample at 20 ms |

## Inputs that stop nodes
All tests are in `ExhaustionTest`, with a heap of 768 MiB. Now no node exits, and other users' homepages are complete, with
[one exception](#a-timeout-beside-trickling-bodies).

| Input | Test | f72c94a | Now, at ten times the size |
| --- | --- | --- | --- |
| A `PREFIX` of 120 KB, used 20,000 times | `refusesQueryWhoseIrisExpandToTensOfGigabytes` | All nodes exit | 413 |
| 20 MB of compressed JSON-LD | `refusesCompressedJsonLdOfTwoHundredMegabytes` | Not reproduced: read in 5.5 s, and no exit in the next 45 s | `too_large` |
| 1,500 incomplete bodies | `survivesFifteenThousandIncompleteBodies` | The node exits | Connections closed |
| 22,000 idle connections | `survivesHundredsOfThousandsOfIdleConnections` | "Too many open files" | 1,665 stay open |
| 40 bodies of 20 MB that then trickle | `requestsNoneOfFourHundredEndlessBodiesRepeatedly` | 1,799 requests, 15 GB | 400 requests, 3 GB; [ends after 15 s](#a-query-that-blocks-itself) |

The last query blocks its own transfers, and so gets [the whole extension of 60 s](document-budget.md#waits-for-the-http-clients-buffers).

## Broken promises, and harm to other users
| Input | Test | f72c94a | Now |
| --- | --- | --- | --- |
| `..%2F` at nginx | `WebServerInteropTest.countsRequestAgainstPodThatNginxResolves`, `UrlFuzzTest` | 500 requests in a second | `blocked_address`; 10 a second for other spellings |
| A long token or link at nginx | `BystanderTest.failsOnlyOversizedRequests`, `WebServerInteropTest` | 27 of 42 other queries partial | 0 of 43 |
| GOAWAY after 20 or 100 requests at nginx | `WebServerInteropTest.readsEverythingDespiteRequestLimitOfConnections` | 680 and 0 of 2,000 `unreachable` | All read |
| 429 for one user | `PauseTest.pausesOnlyTheCredentialThatGot429` | Others `pod_rate_limit` | Others complete |
| Six readers, then the owner | `SaturatedPodTest.servesFollowListsBeforeLongReads` | 8 of 9 lists skipped | Complete |
| Two homepages a second over JSON-LD | `LargeDocumentTest.refusesNewQueriesAndCompletesTheAcceptedOnesWhenBodiesWaitForThreads` | 37 of 40 `deadline` | 40 complete |
| An RSA-4096 key | `ExhaustionTest.servesOthersBesideUserWithRsa4096Key` | 91 of 132 other queries refused | 55 of 55 complete |
| An anonymous query with a credential | `QueryCredentialTest.showsAnAnonymousQueryOnlyToItsPodCredential` | 200; the id is logged | 404; it is not |
| A key withdrawn for 330 s | `AuthenticatorTest.rejectsAKeyThatWasWithdrawnWhileTheNodeWasIdle` | Accepted | 401 |
| Seven unjoined patterns, `timeoutMs: 1000` or a cancel | `LimitTest.stopsAnEndlessEvaluationAtItsTimeoutOrOnCancel` | 15 s; 503 | 1.2 s; 200 |

## Readable documents that failed, and messages without the cause
| Input | Test | f72c94a | Now |
| --- | --- | --- | --- |
| Six ways to serve a context | `RepresentationTest`, `DocumentLoadingTest` | `parse_error` | Read |
| TriG labelled as Turtle † | `SolidInteropTest.readsNamedGraphsAndContextThatTheServerCouldConvert` | `parse_error` | Read |
| DPoP for a path with `:` † | `SolidInteropTest.dpopReadsPathsThatTheServerEncodesDifferently` | `credential_rejected` | Read |
| 503 to an early renewal | `RenewingTokenSourceTest.keepsAValidTokenWhileItsRenewalIsSlowOrFails` | `credential_rejected` | Complete |
| 250 documents of 2 MB | `LargeDocumentTest.readsManyTurtleDocumentsOfTwoMegabytes` | `memory_limit_exceeded` | 250 rows |
| 400 images at `node:http2` | `BystanderTest.repeatsRequestsThatAnOverloadedConnectionResets`, `WebServerInteropTest` | 303 of 500 `unreachable` | Complete, [since 8a981f5](#images-still-failed-other-documents) |
| Classes under `solid` | `ReachabilityRulesTest.solidRuleFollowsPreferencesAndProfilesButNoClass` | Partial | Complete |
| A fresh token for a running query | `QueryCredentialTest.passesAResumesPodCredentialToTheRunningQuery`, `BoundCredentialTest` | Ignored | Used |
| A `text/plain` seed; a `COUNT` of 0 | `EmbeddedQueryCommandTest.namesCauseOfUnreadSeeds`, `explainsCountOfZero` | No cause | The media type; the pattern |
| A missing `;` | `DocumentParserTest.namesPositionOfMissingSemicolon` | No line | Line and column |
| `SELCT`; a no-break space | `UntrustedQueryTest` | Two positions and a decimal code | One position and the name |

## Images still failed other documents
With four URLs per pod on three nodes, 40b3a2b lost 4-17 of 100 documents in 5 of 8 queries, and some in all 16 with images of 2 or 3 MB.
After many rejections with `ENHANCE_YOUR_CALM`, `node:http2` ends the session and resets the streams that it had accepted with `INTERNAL_ERROR`,
which counted as the pod's failure.

Repeating every `INTERNAL_ERROR` would multiply the requests to pods that really fail. So a reset counts as the connection's failure
only once that connection has sent `ENHANCE_YOUR_CALM`. All 24 queries were then complete.

## A timeout beside trickling bodies
In the first run, 1 of 178 homepages had a `timeout`. Ten more runs had none, but homepages of up to 3.2 s. The mock served them on the thread
that also wrote the 3 GB. With those bodies in another process, all 230 homepages of three runs were complete within 0.3 s, so the mock was the likely cause.

## A query that blocks itself
The query over the 400 trickling bodies ran for 70 s with a `timeoutMs` of 10 s. Its own bodies held the buffers, and the wait of its other bodies
counted as [the engine's delay](document-budget.md#waits-for-the-http-clients-buffers), up to the limit of 60 s.

| Option; only the last was built | Assessment |
| --- | --- |
| No extension while the user's own share is full | A CPU overload fills it too, and the user's other queries are bystanders |
| No extension while the buffers' throughput is low | It was 43 MB/s, since each body brings 20 MB before it trickles |
| **No further extension at an owner once a large body of that query has timed out there** | Needs no threshold, and that answer is partial anyway |

In `ExhaustionTest`, the query now ends after 14.8 s (one run). The wait before the first timeout still extends it.

## Gaps in the tests
- `ExhaustionTest` ignored homepages that got `busy`, and now requires all of them. With signatures moved back to the calling threads,
  its RSA test fails for that reason alone: 19 of 55 are refused.
- Its client held only 4,000 of the 220,000 connections, so a node without a limit would have passed. It now checks that the node closes some.
- JUnit deletes a class's `@TempDir` under `ON_SUCCESS` if the failed test is parameterized. `FailureAwareDeletionStrategy` keeps the logs.
