package io.ltq.cluster.log.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.netty.util.HashedWheelTimer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.BookiesHealthInfo;
import org.apache.bookkeeper.client.DistributionSchedule.WriteSet;
import org.apache.bookkeeper.client.EnsemblePlacementPolicy;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.feature.FeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.DNSToSwitchMapping;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;

/** Adapts {@link CopyPlacement} to the interface by which BookKeeper's client picks bookies. Instantiated by reflection. */
public final class ZonePlacementPolicy implements EnsemblePlacementPolicy {
    private static final String REGISTRY_CLIENT_PROPERTY = "ltq.placementRegistryClient";

    private volatile @Nullable RegistryClient registryClient;

    public static void configureClient(ClientConfiguration configuration, RegistryClient registryClient) {
        configuration.setEnsemblePlacementPolicy(ZonePlacementPolicy.class);
        configuration.setProperty(REGISTRY_CLIENT_PROPERTY, registryClient);
    }

    @Override
    public EnsemblePlacementPolicy initialize(
            ClientConfiguration configuration,
            Optional<DNSToSwitchMapping> dnsResolver,
            HashedWheelTimer timer,
            FeatureProvider features,
            StatsLogger statistics,
            BookieAddressResolver addressResolver) {
        registryClient = (RegistryClient) configuration.getProperty(REGISTRY_CLIENT_PROPERTY);
        return this;
    }

    @Override
    public PlacementResult<List<BookieId>> newEnsemble(
            int ensembleSize,
            int writeQuorumSize,
            int ackQuorumSize,
            Map<String, byte[]> customMetadata,
            Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        return PlacementResult.of(
                completeEnsemble(List.of(), ensembleSize, excluded), PlacementPolicyAdherence.MEETS_STRICT);
    }

    @Override
    public PlacementResult<BookieId> replaceBookie(
            int ensembleSize,
            int writeQuorumSize,
            int ackQuorumSize,
            Map<String, byte[]> customMetadata,
            List<BookieId> ensemble,
            BookieId replaced,
            Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        List<BookieId> remaining =
                ensemble.stream().filter(bookie -> !bookie.equals(replaced)).toList();
        List<BookieId> completed =
                completeEnsemble(remaining, remaining.size() + 1, Sets.union(excluded, Set.of(replaced)));
        return PlacementResult.of(completed.get(remaining.size()), PlacementPolicyAdherence.MEETS_STRICT);
    }

    private List<BookieId> completeEnsemble(List<BookieId> holders, int ensembleSize, Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        List<BookieId> ensemble = requireNonNull(registryClient)
                .getPlacement()
                .withoutCandidates(excluded)
                .addCopies(holders, ensembleSize);
        if (ensemble.size() < ensembleSize) {
            throw new BKNotEnoughBookiesException();
        }
        return ensemble;
    }

    /** Returns the bookies that have failed, which BookKeeper's client ignores. */
    @Override
    public Set<BookieId> onClusterChanged(Set<BookieId> writableBookies, Set<BookieId> readOnlyBookies) {
        return Set.of();
    }

    @Override
    public void registerSlowBookie(BookieId bookie, long entryId) {}

    @Override
    public WriteSet reorderReadSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
        return writeSet;
    }

    /** Every write set of the query log is its whole ensemble. */
    @Override
    public WriteSet reorderReadLACSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
        return writeSet;
    }

    @Override
    public void uninitalize() {}
}
