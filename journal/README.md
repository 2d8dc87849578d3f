# Design journal

Each entry records one decision: the problem, the options with their measurements, and what failed. Entries describe
the code as it was then; [the manual](../README.md#documentation) describes it as it is.

## Bugs

[bugs/](bugs) has one file for each bug since 0.2.0. [leads/](leads) has what independent tests ran, and the suspected bugs
that they did not reproduce; later fixes settle some of them. Of the scripts that they name, only some are kept in
[system-tests/reproductions](../system-tests/reproductions). [leads/weakened-tests.md](leads/weakened-tests.md) lists the tests that
are less strict than they once were, and [leads/promises.md](leads/promises.md) the promises that they cite by id.

## Traversal

- [The demand rule](demand-rule.md)
- [The memory and CPU time of guards](demand-guard-cost.md)
- [The cost and latency of `demand` in whole nodes](demand-node-cost.md)
- [Scheduling links under top-k](demand-top-k.md)
- [Link priority](link-priority.md)
- [Parameters, required documents and incomplete patterns](parameters.md)
- [Starting a query from an earlier one](refresh.md)
- [When a query has settled](settled-event.md)

## Evaluation

- [Streaming rows and previews from one set of operators](incremental-evaluation.md)
- [Join tables and indexes](join-indexes.md)
- [Probe order: adaptive or fixed](probe-order.md)
- [Query shapes that the homepage does not have](query-shapes.md)
- [The executor's cost per document](executor-cost.md)
- [Documents that join with nothing](deferred-documents.md)
- [The order of slices](slice-order.md)
- [Small requests that denote much work](request-expansion.md)

## Parsing

- [A Turtle parser of our own](turtle-parser.md)
- [A JSON-LD parser of our own](json-ld-parser.md)
- [Sharing compiled JSON-LD contexts](shared-contexts.md)
- [Bodies or triples between nodes](owner-side-parsing.md)
- [What a document may cost](document-budget.md)
- [Asking for the right representation](content-negotiation.md)
- [Complete answers that lack expected rows](missing-row-hints.md)

## The pod limit and caching

- [Keeping requests from arriving late](pod-permits.md)
- [Pod identity behind real servers](pod-identity.md)
- [Who gets a saturated pod's permits](permit-order.md)
- [Background requests and the permit reserve](background-requests.md)
- [Hot pods: sharing, pacing and shedding](hot-pods.md)
- [Skipping a pod that may have recovered](unavailable-pods.md)
- [When an anonymous response may serve a signed-in user](sharing-rule.md)
- [Keeping documents near seeds fresh](cache-refresh.md)
- [Hedging slow requests](hedging.md)

## HTTP toward pods

- [The HTTP client toward pods](http-client.md)
- [Parsing responses and locating pods](http-parsers.md)
- [Sharing connections between a provider's subdomains](connection-sharing.md)
- [HTTP/1.1 under congestion](http-congestion.md)
- [When an idle HTTP/1.1 connection is closed](idle-connections.md)
- [A provider's server as a unit](failing-providers.md)
- [The targets for real providers, measured together](provider-targets.md)
- [A slow server's backlog](slow-servers.md)
- [Inferring pod patterns](inferred-pod-patterns.md)
- [Who pays for a lost connection or a full buffer](http-bystanders.md)
- [One record of evidence](http-evidence.md)
- [When a timeout is the pod's](fetch-timeouts.md)
- [The pod owner's cost per document](owner-cost.md)
- [What a query's sessions cost, and what else the profile allows](session-cost.md)

## Membership and failover

- [Failing over a node's pods](failover.md)
- [A second sender for each pod](second-sender.md)
- [Handing permits from one node to another](permit-handover.md)
- [The queues that a change of owner leaves](failover-backlog.md)
- [What a planned handover costs](handover-cost.md)
- [Lapsed leases on noisy machines](lease-lapses.md)
- [The time that a takeover adds](takeover-time.md)
- [One supervisor changes the view](supervisor.md)
- [Keeping an overloaded cluster together](removal-damping.md)
- [A node with a slow network](slow-nodes.md)
- [Listing nodes that are down](down-nodes.md)
- [Which waits extend a deadline](fault-delay.md)
- [A coordinator that returns with old data](coordinator-restart.md)

## Scaling

- [From the baseline to sixty nodes](sixty-nodes.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Other workloads and faults at 08737c5](measurements-08737c5.md)
- [The limit of a data plane in Java](data-plane-prototype.md)
- [The data plane](data-plane.md)
- [The owner's path of a request](owner-path.md)
- [Shared threads for busy loops](shared-loop-threads.md)
- [Shared threads and the steadier window on virtual machines](shared-threads-on-virtual-machines.md)
- [Where the time goes with paced loops](where-the-time-goes-paced-loops.md)
- [Where the time goes with median-driven admission](where-the-time-goes-median-admission.md)
- [Where the time goes with shared threads and a steadier window](where-the-time-goes-shared-threads.md)
- [Where the time goes in release 0.4.0](where-the-time-goes-final.md)
- [Measurements of f72c94a](measurements-f72c94a.md)
- [The peer transport](peer-transport.md)
- [A mesh for hundreds of nodes](mesh.md)
- [Larger nodes, more nodes and 20 million pods](ten-times-the-users.md)
- [What an idle node costs](idle-cost.md)
- [Origin affinity](origin-affinity.md)
- [Moving shards away from slow nodes](shard-balancing.md)
- [Returning shards in steps](stepwise-return.md)
- [Threads of a node](thread-layout.md)
- [The collector of a node](garbage-collector.md)

## Overload

- [One pool for the heap](memory-pool.md)
- [Admission](admission.md)
- [Admission by a window of work](admission-window.md)
- [Admission by the median node](admission-median.md)
- [Admission through transient delays](admission-transients.md)
- [When one node, or a past fault, may refuse all queries](admission-single-node.md)
- [Cold start](cold-start.md)
- [The operating point under overload](overload.md)
- [Expensive queries](expensive-queries.md)

## The query log

- [Shared ledgers and takeover](query-log-shared-ledgers.md)
- [Group commit in the query log](query-log-group-commit.md)
- [The cost of the log, the API and admission](log-and-api-cost.md)
- [The fixed cost of a query, and the executor's allocation](fixed-cost-per-query.md)
- [Wake-ups of the query loops, votes as frames, and manifests as bytes](query-wake-ups.md)
- [Compiling once per query shape](query-shapes.md)
- [Empty, old and full disks under a bookie](query-log-disk-faults.md)
- [What a row pins in the log](pinned-documents.md)
- [The wait of a row for the log](row-latency.md)
- [The tails of the first result and of the rows](first-result-tail.md)
- [Expiring results on time](retention.md)
- [The cost of log maintenance in a large cluster](log-maintenance-cost.md)
- [Placing logs and keys by zone](zones.md)
- [A zone's loss on sixty machines](zones-at-full-size.md)
- [Running under an orchestrator](kubernetes.md)

## Sign-in, the API and its clients

- [Sign-in with DPoP](dpop-sign-in.md)
- [Private documents for apps](delegated-access.md)
- [Where DPoP proofs are signed](proof-signing.md)
- [One state machine for client credentials](credential-state.md)
- [Defaults that were unsafe](safe-defaults.md)
- [Idempotency keys](idempotency-keys.md)
- [Routing calls to queries](query-routing.md)
- [Batching the event stream](event-batching.md)
- [Refresh, next page and watch in the clients](client-refresh.md)
- [The rows that the console shows and holds](console-rows.md)
- [The cost of a JVM's first query](first-query.md)

## Testing

- [Fault testing](fault-testing.md)
- [Simulating the whole cluster](cluster-simulation.md)
- [Fewer duration constants](duration-constants.md)
- [Independent check](independent-check.md)
- [The known faults of f72c94a](known-faults.md)
- [The known bugs of 0.3.0, on real processes](known-bugs-of-0.3.0.md)
- [Did a promise become weaker after 0.3.0?](guarantees-since-0.3.0.md)
- [Power loss and partitions on separate machines](power-loss.md)
- [A soak test that fits in CI](soak-test.md)
- [What other programs found](interoperability.md)
- [The tests that changed after 0.1.0](test-review.md)
- [Checking the upgrade to 0.4.0](upgrade-check.md)

## Benchmarks

- [How a run is scored and verified](benchmark-method.md)
- [The shape of the reference world](reference-world.md)
- [The simulator's server](simulator-server.md)
- [Scoring and auditing the demand rule](demand-scoring.md)
- [Explaining a late query](tail-diagnosis.md)
- [Sampling where a machine's time goes](machine-sampling.md)
- [Measuring and verifying visits](visit-load.md)
- [Scoring a fault against a paired run](paired-faults.md)
- [The cost of each interface](interface-timings.md)
- [Making the comparison with Comunica fair](comunica-comparison.md)
