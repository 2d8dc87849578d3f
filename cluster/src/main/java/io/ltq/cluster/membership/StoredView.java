package io.ltq.cluster.membership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Layout;
import io.ltq.cluster.membership.view.Registration;
import io.ltq.cluster.membership.view.RetiredLayout;
import io.ltq.cluster.membership.view.RetiredLayout.Sender;
import io.ltq.cluster.membership.view.ShardTable;
import io.ltq.cluster.membership.view.VersionedPolicy;
import io.ltq.fetch.FetchPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A {@link ClusterView} in format 3, whose size grows with the members plus the changes instead of their product.
 *
 * @param shardTables the distinct tables of all layouts
 * @param layouts the retired layouts, oldest first, and then the current one
 */
record StoredView(
        String clusterId,
        int version,
        int lastRegistrationId,
        VersionedPolicy policy,
        List<FetchPolicy> replacedPolicies,
        List<ShardTable> shardTables,
        List<StoredLayout> layouts) {

    /** A layout whose registrations are stored as the difference from those of the preceding one. */
    record StoredLayout(
            int version,
            List<Integer> removedIds,
            List<Registration> changedRegistrations,
            int podPatternsVersion,
            int shardsIndex,
            int futureShardsIndex,
            boolean permitsSplit,
            List<SenderGroup> senderGroups) {}

    /** The registrations about which the same is known. */
    record SenderGroup(Sender sender, List<Integer> ids) {}

    static StoredView of(ClusterView view) {
        List<RetiredLayout> layouts = new ArrayList<>(view.retiredLayouts());
        layouts.add(new RetiredLayout(view.layout(), Map.of()));
        List<ShardTable> tables = new ArrayList<>();
        List<StoredLayout> storedLayouts = new ArrayList<>();
        List<Registration> preceding = List.of();
        for (RetiredLayout retired : layouts) {
            storedLayouts.add(encodeLayout(retired, preceding, tables));
            preceding = retired.layout().registrations();
        }
        return new StoredView(
                view.clusterId(),
                view.version(),
                view.lastRegistrationId(),
                view.policy(),
                view.replacedPolicies(),
                tables,
                storedLayouts);
    }

    ClusterView toView() {
        Map<Integer, Registration> registrationsById = new TreeMap<>();
        List<RetiredLayout> decoded = new ArrayList<>();
        for (StoredLayout stored : layouts) {
            stored.removedIds().forEach(registrationsById::remove);
            stored.changedRegistrations().forEach(changed -> registrationsById.put(changed.id(), changed));
            Map<Integer, Sender> senders = new HashMap<>();
            stored.senderGroups().forEach(group -> group.ids().forEach(id -> senders.put(id, group.sender())));
            Layout layout = new Layout(
                    stored.version(),
                    List.copyOf(registrationsById.values()),
                    stored.podPatternsVersion(),
                    shardTables.get(stored.shardsIndex()),
                    shardTables.get(stored.futureShardsIndex()),
                    stored.permitsSplit());
            decoded.add(new RetiredLayout(layout, senders));
        }
        Layout current = decoded.remove(decoded.size() - 1).layout();
        return new ClusterView(clusterId, version, lastRegistrationId, policy, replacedPolicies, current, decoded);
    }

    private static StoredLayout encodeLayout(
            RetiredLayout retired, List<Registration> preceding, List<ShardTable> tables) {
        Layout layout = retired.layout();
        Map<Integer, Registration> unmatchedById = new TreeMap<>();
        preceding.forEach(registration -> unmatchedById.put(registration.id(), registration));
        List<Registration> changed = new ArrayList<>();
        for (Registration registration : layout.registrations()) {
            if (!registration.equals(unmatchedById.remove(registration.id()))) {
                changed.add(registration);
            }
        }
        Map<Sender, List<Integer>> idsBySender = retired.senders().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .collect(groupingBy(Map.Entry::getValue, LinkedHashMap::new, mapping(Map.Entry::getKey, toList())));
        return new StoredLayout(
                layout.version(),
                List.copyOf(unmatchedById.keySet()),
                changed,
                layout.podPatternsVersion(),
                internTable(tables, layout.shards()),
                internTable(tables, layout.futureShards()),
                layout.permitsSplit(),
                idsBySender.entrySet().stream()
                        .map(entry -> new SenderGroup(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** Returns the index of {@code table} in {@code tables}, to which it is added if absent. */
    private static int internTable(List<ShardTable> tables, ShardTable table) {
        if (!tables.contains(table)) {
            tables.add(table);
        }
        return tables.indexOf(table);
    }
}
