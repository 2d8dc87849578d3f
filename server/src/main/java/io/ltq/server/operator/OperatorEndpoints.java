package io.ltq.server.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.CoordinatorAddress;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.coordinator.CoordinatorStatus;
import io.ltq.cluster.log.BookKeeperLogStore;
import io.ltq.cluster.log.ReplicationReport;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.membership.view.VersionedPolicy;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.PodPatternAdvice;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.auth.TrustedIssuers;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the cluster's status and its fetch policy. They name pods and origins, so only operators may call them. */
public final class OperatorEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorEndpoints.class);
    public static final int HOTTEST_POD_COUNT = 10;

    /** A {@link VersionedPolicy} whose missing fields can be told from defaults. */
    record PolicyUpdate(@Nullable Integer version, @Nullable FetchPolicy policy) {}

    /** The other fields may be omitted: no origin is then uniform, and the issuers stay. */
    private static final List<String> REQUIRED_POLICY_FIELDS =
            List.of("podPatterns", "allowedOrigins", "bearerOrigins", "http2Origins", "allowedOriginsOnly");

    private final Authenticator authenticator;
    private final ZooKeeperMembership membership;
    private final BookKeeperLogStore logStore;
    private final Forwarder forwarder;
    private final CoordinatorClients coordinators;
    private final Supplier<NodeLoad> localLoad;
    private final Supplier<List<PodPatternAdvice>> podPatternAdvice;
    private final DownNodes downNodes = new DownNodes();

    public OperatorEndpoints(
            Authenticator authenticator,
            ZooKeeperMembership membership,
            BookKeeperLogStore logStore,
            Forwarder forwarder,
            CoordinatorClients coordinators,
            Supplier<NodeLoad> localLoad,
            Supplier<List<PodPatternAdvice>> podPatternAdvice) {
        this.authenticator = authenticator;
        this.membership = membership;
        this.logStore = logStore;
        this.forwarder = forwarder;
        this.coordinators = coordinators;
        this.localLoad = localLoad;
        this.podPatternAdvice = podPatternAdvice;
        membership.addListener(this::recordMembers);
        recordMembers();
    }

    private synchronized void recordMembers() {
        downNodes.recordMembers(membership.getMembers(), Instant.now());
    }

    public void addRoutes(Router router) {
        // The node that asks has checked the operator. While operators change, the nodes' options differ.
        router.get("/v1/node")
                .handler(ApiCall.createHandler(call -> call.isForwarded()
                        ? call.sendJson(localLoad.get())
                        : authenticateOperator(call).compose(unused -> call.sendJson(localLoad.get()))));
        router.get("/v1/cluster").handler(restrictToOperators(this::sendClusterStatus));
        router.get("/v1/cluster/policy")
                .handler(restrictToOperators(call -> call.sendJson(membership.getVersionedPolicy())));
        router.put("/v1/cluster/policy").handler(restrictToOperators(this::updatePolicy));
        router.put("/v1/cluster/dead-nodes/:id").handler(restrictToOperators(this::declareDead));
    }

    private Handler<RoutingContext> restrictToOperators(ApiCall.Endpoint endpoint) {
        return ApiCall.createHandler(call -> authenticateOperator(call).compose(unused -> endpoint.serveCall(call)));
    }

    private Future<Void> authenticateOperator(ApiCall call) {
        return call.adaptFuture(authenticator.authenticateOperator(call.getAuthRequest()))
                .compose(operator -> call.receiveBody());
    }

    private Future<?> sendClusterStatus(ApiCall call) {
        List<Member> members = membership.getMembers().stream()
                .sorted(Comparator.comparing(Member::nodeId))
                .toList();
        List<ClusterStatus.DownNode> formerMembers = downNodes.listNodes(Instant.now());
        Map<Member, NodeLoad> loads = new HashMap<>();
        List<Future<NodeLoad>> probes = members.stream()
                .map(member -> forwarder
                        .fetchBody(member, "/v1/node")
                        .map(body -> loads.put(member, Json.decodeValue(body.getBytes(), NodeLoad.class)))
                        .otherwiseEmpty())
                .toList();
        List<Future<ZoneLayout.Coordinator>> coordinatorProbes = hasZones(members)
                ? coordinators.getAddresses().stream()
                        .map(address -> call.getContext().executeBlocking(() -> probeCoordinator(address), false))
                        .toList()
                : List.of();
        Future<List<PodPatternAdvice>> advice = call.getContext().executeBlocking(podPatternAdvice::get, false);
        return Future.all(Future.all(probes), Future.all(coordinatorProbes), advice)
                .compose(all -> call.adaptFuture(logStore.reportReplication(node -> isReady(node, loads))))
                .compose(replication -> call.sendJson(createClusterStatus(
                        members,
                        formerMembers,
                        loads,
                        replication,
                        Lists.transform(coordinatorProbes, Future::result),
                        advice.result())));
    }

    private static boolean hasZones(List<Member> members) {
        return members.stream().anyMatch(member -> member.zone() != null);
    }

    private ZoneLayout.Coordinator probeCoordinator(CoordinatorAddress address) {
        CoordinatorStatus status = coordinators.fetchStatus(address);
        return status == null
                ? new ZoneLayout.Coordinator(address.toString(), null, false)
                : new ZoneLayout.Coordinator(
                        address.toString(), status.zone(), status.replica().voting());
    }

    /** A node that is not ready may be draining, so its copies are about to go. */
    private static boolean isReady(Registration node, Map<Member, NodeLoad> loads) {
        return loads.entrySet().stream()
                .anyMatch(load -> load.getKey().nodeId().equals(node.nodeId())
                        && load.getKey().incarnation() == node.incarnation()
                        && load.getValue().ready());
    }

    @VisibleForTesting
    static ClusterStatus createClusterStatus(
            List<Member> members,
            List<ClusterStatus.DownNode> formerMembers,
            Map<Member, NodeLoad> loads,
            ReplicationReport replication,
            List<ZoneLayout.Coordinator> coordinators,
            List<PodPatternAdvice> advice) {
        List<ClusterStatus.NodeStatus> nodes = members.stream()
                .map(member -> new ClusterStatus.NodeStatus(
                        member.nodeId(),
                        member.url(),
                        member.zone(),
                        replication.isSafeToStop(member.nodeId()) && !isAwaitedKeySource(member, loads),
                        loads.get(member)))
                .toList();
        List<PodLoad> hottestPods = nodes.stream()
                .flatMap(node -> node.load() == null ? Stream.empty() : node.load().hottestPods().stream())
                .sorted(PodLoad.HOTTEST_FIRST)
                .limit(HOTTEST_POD_COUNT)
                .toList();
        ZoneLayout layout = hasZones(members) ? new ZoneLayout(members, coordinators) : null;
        return new ClusterStatus(
                nodes,
                formerMembers,
                hottestPods,
                replication.ledgerCount(),
                replication.underReplicatedLedgerCount(),
                layout == null
                        ? null
                        : layout.listZones(zone ->
                                !replication.requiredZones().contains(zone) && !isNeededForKeys(zone, members, loads)),
                layout == null ? null : layout.listWarnings(),
                advice);
    }

    /** Without {@code zone}, a key needs both its other registrars, which may be any members of the other zones. */
    private static boolean isNeededForKeys(String zone, List<Member> members, Map<Member, NodeLoad> loads) {
        return members.stream().anyMatch(member -> {
            NodeLoad load = loads.get(member);
            return zone.equals(member.zone()) ? isAwaitedKeySource(member, loads) : load == null || !load.ready();
        });
    }

    private static boolean isAwaitedKeySource(Member member, Map<Member, NodeLoad> loads) {
        return loads.values().stream().anyMatch(load -> load.awaitedKeySources().contains(member.nodeId()));
    }

    private Future<?> declareDead(ApiCall call) {
        String nodeId = call.getPathParameter("id");
        return call.adaptFuture(membership.declareDead(nodeId)).compose(released -> {
            if (released) {
                LOG.info("Node declared dead: node_id={}", nodeId);
            }
            return call.sendJson(Map.of("released", released));
        });
    }

    private Future<?> updatePolicy(ApiCall call) {
        PolicyUpdate update = call.decodeJson(PolicyUpdate.class);
        JsonNode fields = call.decodeJson(JsonNode.class).path("policy");
        if (update.version() == null
                || update.policy() == null
                || !REQUIRED_POLICY_FIELDS.stream().allMatch(fields::hasNonNull)) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "version and every field of policy are required, as GET returns them");
        }
        VersionedPolicy current = membership.getVersionedPolicy();
        // A version that this cluster has not reached comes from a lost cluster, and so overwrites no unseen change.
        int version = Math.min(update.version(), current.version());
        FetchPolicy policy = fields.hasNonNull("issuers")
                ? update.policy()
                : update.policy().withIssuers(current.policy().issuers());
        try {
            TrustedIssuers.validateValues(policy.issuers());
            return call.adaptFuture(membership.updatePolicy(version, policy)).compose(updated -> {
                if (!updated) {
                    throw new LtqException(
                            ErrorCode.VERSION_CONFLICT,
                            "version " + version + " is not the current version; GET the policy again");
                }
                LOG.info("Fetch policy changed: version={}", version + 1);
                return call.sendJson(new VersionedPolicy(version + 1, policy));
            });
        } catch (IllegalArgumentException exception) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()), exception);
        }
    }
}
