# Pod identity behind real servers

## Problem
With the pattern `/*/`, the seeds `/x1/..%2Falice/card.ttl`, `/x2/...` counted as 500 pods. nginx decodes the slash and then resolves
the dot segment, so one pod got 500 requests in 35 ms. The locator had decoded escapes but not resolved the dots that this uncovers.

## Options
| Option | Verdict |
| --- | --- |
| Resolve dot segments after decoding, as nginx does | It moves the hole. A server that keeps `%2F`, or nginx with a `proxy_pass` that has no path, gives `/alice/..%2Fx1`, `/alice/..%2Fx2` to Alice's pod |
| One shared limit for all such URLs of an origin | A pod could get its own 10 requests and those 10 |
| Take a permit from every candidate pod | The candidates have different owners |
| Send the resolved path | It names another resource on servers that keep `%2F` |
| Refuse the URL, with a `detail` | Chosen. No Solid client produces such a path |

Leniencies that only merge spellings are all applied, since that can only lower a pod's rate: repeated decoding, backslashes,
`;` parameters, trailing dots and spaces.
