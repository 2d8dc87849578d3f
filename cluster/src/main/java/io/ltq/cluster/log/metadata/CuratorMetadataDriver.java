package io.ltq.cluster.log.metadata;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.HierarchicalLedgerManagerFactory;
import org.apache.bookkeeper.meta.LayoutManager;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.bookkeeper.meta.MetadataClientDriver;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;

/**
 * Lets BookKeeper's client keep its metadata through the node's Curator client, and so share its TLS settings, retry
 * policy and session. BookKeeper instantiates this class by reflection; its collaborators arrive in the configuration.
 */
public final class CuratorMetadataDriver implements MetadataClientDriver {
    private static final String SCHEME = "curator";
    private static final String PROPERTY = "ltq.metadataServices";

    private record Services(RegistrationClient registrationClient, LedgerManager ledgerManager) {}

    private @Nullable Services services;

    public static void configureClient(
            ClientConfiguration configuration, RegistrationClient registrationClient, LedgerManager ledgerManager) {
        MetadataDrivers.registerClientDriver(SCHEME, CuratorMetadataDriver.class);
        configuration.setMetadataServiceUri(SCHEME + ":///");
        configuration.setProperty(PROPERTY, new Services(registrationClient, ledgerManager));
    }

    @Override
    public MetadataClientDriver initialize(
            ClientConfiguration configuration,
            ScheduledExecutorService scheduler,
            StatsLogger statsLogger,
            Optional<Object> context) {
        services = (Services) configuration.getProperty(PROPERTY);
        return this;
    }

    @Override
    public String getScheme() {
        return SCHEME;
    }

    @Override
    public RegistrationClient getRegistrationClient() {
        return requireNonNull(services).registrationClient();
    }

    /** Returns a factory with the two methods that a client calls; the inherited ones serve BookKeeper's tools. */
    @Override
    public LedgerManagerFactory getLedgerManagerFactory() {
        return new HierarchicalLedgerManagerFactory() {
            @Override
            public LedgerManager newLedgerManager() {
                return requireNonNull(services).ledgerManager();
            }

            @Override
            public LedgerIdGenerator newLedgerIdGenerator() {
                return new LedgerIdGenerator() {
                    @Override
                    public void generateLedgerId(BookkeeperInternalCallbacks.GenericCallback<Long> callback) {
                        throw new UnsupportedOperationException("The creator of a ledger chooses its id");
                    }

                    @Override
                    public void close() {}
                };
            }
        };
    }

    @Override
    public LayoutManager getLayoutManager() {
        throw new UnsupportedOperationException("The ledger catalog has a single layout");
    }

    @Override
    public void setSessionStateListener(SessionStateListener listener) {
        // Curator replaces an expired session.
    }

    @Override
    public void close() {}
}
