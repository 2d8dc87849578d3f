# Inferring pod patterns

**The inference is off,** behind the system property `ltq.inferPodPatterns`, because it can break the pod limit.

## Problem
Without a pattern, discovery finds 10 storage roots a second per origin. A homepage then read 6% of its documents.

## Why the limit holds for storages that do not overlap
Solid storages do not overlap. If a container lies in no storage, every storage below it lies within one of its members. A limit per member is then at least as strict as one per storage.

A storage root in the container already implies that, by the specification. But some servers also declare their root, and a user can mark containers in a pod as storages. So after eight roots
in one container, the owner requests the container, and infers nothing if that or any earlier response has named a storage around it. Such an origin keeps discovering roots one by one.
The first version took a 401 without a `Link` field for confirmation, and an independent test, run by a model, got 60 requests in a second to a private root storage. Only a 200, 404 or 410
confirms now. If an inferred pod's response still names a storage around it, that pod is merged into the storage, and nothing more is inferred there.
An inferred pod is split from the origin like a discovered one, so it is charged with its recent requests.

## Why it cannot be on by default
Take two servers with the same users' storages. At A, the other directories are further users' storages. At B, they belong to one storage around all others, whose root and absent
resources name no storage. Until one of those directories is requested, both answer alike, whatever is probed. So a client that requests more than ten unknown directories in a second at A
does so at B, and breaks the limit there. B violates the Solid Protocol, but so does any server with a root storage beside its pods, and the limit holds for B today.

Probing a random directory or `/.well-known/solid` would catch more such servers, and a slow ramp would shrink the burst. Neither excludes it, so neither was built.

## Advice
`PodPatternAdvice` groups the discovered roots by container. Every node has those roots, so the status needs no further message or request. It ranks by their number, which grows by up to ten
a second while the origin's shared limit is in use. It omits a container within a known storage, and one whose name has characters that a shell or a properties file would interpret.
A provider with a subdomain per pod gets no advice: its coverage needs no pattern, though its connections do.

## Options
| Option | Verdict |
| --- | --- |
| Add the pattern to the cluster's policy | It would spread the pods over all nodes. But each change pauses all fetching for 4 s, and any server could cause one |
| **The origin's owner infers it** | Built. No pod changes its owner. Containers reach the other nodes with the roots, and the log names the pattern to declare |
| Store it across restarts | Not built: inferring it again takes about 2 s |

## Figures
`benchmarks/providers/run no-pattern`, one run of 20 s on one node, from first contact with 16 origins: the sampled coverage was 89%, against 100% with the pattern. The first queries are among those sampled.

## What remains
- A server that overlaps its storages, and answers the outer one's root with 404 or a page that names no storage, got 60 requests in a second to that storage (`providers-hidden-root-storage`).
  Before its first response, such a directory looks like any user's, so no inference can exclude that burst. This is why it is off.
- One event loop serves an undeclared origin, so a large provider still needs its pattern.
- A member that holds several storages, such as `/teams/`, becomes one pod unless one of them was discovered first. That is slower, and within the limit.
- A container with capital letters or escapes in its path is not inferred.
