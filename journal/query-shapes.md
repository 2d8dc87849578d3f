# Compiling once per query shape

## Problem
Apps send one text with another viewer's IRI. Each instance was parsed, planned and given guards on a worker thread, in code that runs too seldom to be optimized.
On 20 virtual machines that took 3.3 ms before the seed's request, and 19 ms at p99. Under `demand` it was 3-5 ms of CPU time, although queries already shared their link plans.

## Options

| Option; only the last was built | Assessment |
| --- | --- |
| Cache by the exact text | Every viewer has another text, and reaches the same node in one query of 60. The time of a hit would tell who has asked |
| Parse, and then cache the plan and the guards | Parsing is a sixth of the cost, has no bound short enough for an event loop, and so keeps both changes of thread |
| Replace the constants in a finished plan | They are also in the automaton, the published link queries, the descriptions and the hints, as text |
| **Replace terms by placeholders before parsing, compile that, and bind the result** | A scanner finds the shape in 0.2 ms on the API's loop. Evaluators bind a constant when they intern it, and texts are bound by substitution |

The scanner accepts only a subset of SPARQL, in which the neighbouring tokens show that a term is a subject, an object or in `VALUES`. Everything else compiles as before.
So does a shape that fails to compile, which makes errors quote the original, and one whose plan would put a placeholder into an expression, such as a `+` path between two constants.
Those two compile twice.

**Nothing cached has a user's term.** The subset therefore has no constant in an expression and no literal but plain strings. Namespaces, predicates, classes, comments and `LIMIT` are part of the shape.
An IRI in a declared namespace gets no placeholder, because it could equal a prefixed name. Equal terms share a placeholder, so a shape also records which terms are equal.
A first query is bound to its shape too, so the result never depends on the cache.

## Result
Two single nodes ran at once on the same four saturated cores, under `demand` at 10 homepages a second, for 66 s after 90 s. One pair, with JDK 25.

| ms of CPU time per homepage | 309add1e | 5bef5138 |
| --- | --- | --- |
| Compiling or binding, in the profile | 5.2 | 0.37 |
| The compiling threads, with their wake-ups | 6.8 | 0 |

`SharedPlanTest` compares rows, manifests, link queries, explanations and hints with those of a separate compilation, for random queries.

The first version had no strings, which the cache of link plans that it replaced had shared. **Still not shared:** filters with a constant or a parameter, such as a feed's `until`; numbers, dates and tagged strings;
`GRAPH`, `BASE` and `within`; and rules other than `query` and `demand`. Under `demand`, some of those shared their link plans before, which had saved 1.5-2 ms.
