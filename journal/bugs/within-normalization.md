# An escaped dot segment leaves `within`

Found by an independent test of answers, run by a model. Scripts: `answers-within-escaped-dot-segment`.

## Symptom
A link to `/alice/%2e%2e/bob/card` was read under `within: ["/alice/"]`.

## Cause
The prefix was tested on the IRI as written, and the fetcher normalized it afterwards.

## Fix
`DocumentScope` normalizes URLs and prefixes: the case of the origin, user information, the default port, and, with the fetcher's own code
in `UrlPaths`, escapes and dot segments. Other spellings of a host, such as its Punycode, do not match, which errs toward reading less.

## Cost
One normalization per link, only under `within`.

## Test
`DocumentSemanticsTest.appliesWithinToNormalizedUrl`, which also runs the verifier.
