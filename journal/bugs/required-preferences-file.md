# `required` missed the preferences file, and failed on a homepage

**Found by** an independent test of the fixes, run by a model. Script: `answers-required-misses-preferences-file`.

**Symptom.** Under `solid` and `all`, a failing block list that the `pim:preferencesFile` linked made a blocked user appear. And since
[the earlier fix](required-extended-profile.md), every query with `required` failed for a user whose profile has `foaf:isPrimaryTopicOf` an HTML page.

**Cause.** The path looked in fewer documents than these rules read, and treated a document in which it only looks for a link like the block list itself.

**Fix.** Under `solid` and `all`, a step also looks in the preferences file, and in the profiles that these link in turn. `RequiredDocuments` records why
each document is required, and the strongest reason decides, whatever the order of responses:

| Outcome | On the path | Extended profile | Preferences file |
| --- | --- | --- | --- |
| `failed`, `anonymous_copy`, any other `skipped` | error | error | error |
| `denied`, `credential_withheld` | error | error | hint |
| `not_rdf`, `blocked_address`, outside `within` | error | hint | hint |

A hint stands where no repetition of the query would find a link, and where an error would hit ordinary users: every preferences file is denied to all but its owner.
That narrowed the contract's text, so [a later fix](required-profile-not-rdf.md) replaced this table.

**The first version** failed on `credential_withheld` and `blocked_address`, which last as long as a denial, and gave up on a profile outside `within` although a redirect
could still reach it. An independent test by a model found both: `answers-required-fails-on-withheld-preferences`, `answers-required-skips-redirect-target`.

**Not chosen.** An error only if the path finds no link elsewhere: users without a block list would get none of their answers, and a second list would still be missed.

**Cost.** An owner who is not signed in gets only the hint. A link in any other document that `solid` happens to read is not required.

**Tests.** `RequiredDocumentsTest`.
