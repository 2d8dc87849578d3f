package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an ensemble member, which loads its data but stays out of elections until {@link VotingGuard} allows it. */
final class EnsembleRunner extends QuorumPeerMain implements ZooKeeperRunner {
    private static final Logger LOG = LoggerFactory.getLogger(EnsembleRunner.class);
    private static final int POLLS_PER_WARNING = 200;

    private final CoordinatorConfig config;
    private final ReplicaStatusEndpoint statusEndpoint;
    private Runnable startListener = () -> {};
    private volatile boolean voting;
    private volatile boolean closed;
    private volatile @Nullable IOException diskFailure;

    EnsembleRunner(CoordinatorConfig config) throws IOException {
        this.config = config;
        this.statusEndpoint = new ReplicaStatusEndpoint(config);
    }

    @Override
    public void runServer(QuorumPeerConfig settings, IntConsumer startListener)
            throws IOException, AdminServerException {
        this.startListener = () -> startListener.accept(config.getAddress().clientPort());
        runFromConfig(settings);
        IOException failure = diskFailure;
        if (failure != null) {
            throw failure;
        }
    }

    /** ZooKeeper would rejoin the ensemble in a tight loop. The shutdown waits for the calling thread, so it needs another. */
    private void stopAfterFailure(IOException failure) {
        if (!closed) {
            diskFailure = failure;
            new Thread(this::close, "ltq-coordinator-shutdown").start();
        }
    }

    private IOException stopAfterEpochFailure(IOException cause) {
        IOException failure = new IOException(
                "cannot write the epoch in " + config.dataDirectory() + ": " + cause.getMessage(), cause);
        stopAfterFailure(failure);
        return failure;
    }

    @Override
    protected QuorumPeer getQuorumPeer() throws SaslException {
        return new QuorumPeer() {
            @Override
            public void setTxnFactory(FileTxnSnapLog defaultLog) {
                try {
                    defaultLog.close();
                    super.setTxnFactory(
                            new SyncingSnapshotLog(config.dataDirectory(), EnsembleRunner.this::stopAfterFailure));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public void setZKDatabase(ZKDatabase defaultDatabase) {
                super.setZKDatabase(new EpochRecoveringDatabase(this));
            }

            @Override
            public void setAcceptedEpoch(long epoch) throws IOException {
                try {
                    super.setAcceptedEpoch(epoch);
                } catch (IOException e) {
                    throw stopAfterEpochFailure(e);
                }
            }

            @Override
            public void setCurrentEpoch(long epoch) throws IOException {
                try {
                    super.setCurrentEpoch(epoch);
                } catch (IOException e) {
                    throw stopAfterEpochFailure(e);
                }
            }

            @Override
            public synchronized void start() {
                super.start();
                if (closed) {
                    shutdown();
                }
            }

            @Override
            public void setZabState(ZabState state) {
                super.setZabState(state);
                if (state == ZabState.BROADCAST) {
                    LOG.info("Serving as {}", getPeerState());
                }
            }

            @Override
            protected Election makeLEStrategy() {
                return new ReconnectingElection(
                        super.makeLEStrategy(), getQuorumCnxManager(), ReconnectingElection.DEFAULT_INTERVAL);
            }

            @Override
            public synchronized void startLeaderElection() {
                if (!voting) {
                    statusEndpoint.startServing(() -> readStatus(this, getZkDb(), voting));
                    startListener.run();
                    waitUntilVotingIsSafe(Objects.requireNonNull(readStatus(this, getZkDb(), false)));
                    voting = true;
                }
                super.startLeaderElection();
            }
        };
    }

    /**
     * Returns null while {@code peer} replaces its database by the leader's. {@link QuorumPeer#getLastLoggedZxid} would
     * then load the old files into the new database.
     */
    static @Nullable ReplicaStatus readStatus(QuorumPeer peer, ZKDatabase database, boolean voting) {
        BooleanSupplier isStable =
                () -> database.isInitialized() && peer.getZabState() != QuorumPeer.ZabState.SYNCHRONIZATION;
        if (!isStable.getAsBoolean()) {
            return null;
        }
        try {
            // A leader confirms a write once it is logged here, which precedes its application to the database.
            long loggedZxid = peer.getTxnFactory() instanceof SyncingSnapshotLog log ? log.getLastSyncedZxid() : -1;
            long zxid = Math.max(loggedZxid, database.getDataTreeLastProcessedZxid());
            long epoch = peer.getCurrentEpoch();
            // Until an epoch's first write, its leader has the epoch's start as its zxid, and a follower an earlier
            // one.
            ReplicaStatus status =
                    new ReplicaStatus(epoch, zxid < 0 ? zxid : Math.max(zxid, ZxidUtils.makeZxid(epoch, 0)), voting);
            return isStable.getAsBoolean() ? status : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void waitUntilVotingIsSafe(ReplicaStatus ownStatus) {
        VotingGuard guard = new VotingGuard(config.ensemble().size(), config.index(), ownStatus);
        for (int pollCount = 1; !config.trustDataDirectory() && !guard.mayVote(); pollCount++) {
            for (int index = 0; index < config.ensemble().size(); index++) {
                if (index != config.index()) {
                    CoordinatorStatus status =
                            ReplicaStatusEndpoint.fetchStatus(config.ensemble().get(index), config.certificates());
                    guard.recordStatus(index, status == null ? null : status.replica());
                }
            }
            if (pollCount % POLLS_PER_WARNING == 0) {
                LOG.warn(
                        "Not voting until the other coordinators of {} confirm that {} is not an old copy."
                                + " If one is lost for good and this directory is current, use --trust-data-dir once",
                        config.ensemble(),
                        config.dataDirectory());
            }
            LockSupport.parkNanos(ClusterTimes.RETRY_INTERVAL.toNanos());
            if (closed) {
                throw new CancellationException("the coordinator was closed before it voted");
            }
        }
    }

    @Override
    public boolean isServing() {
        QuorumPeer peer = quorumPeer;
        return peer != null && peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
    }

    @Override
    public void close() {
        closed = true;
        statusEndpoint.close();
        QuorumPeer peer = quorumPeer;
        if (peer != null) {
            peer.shutdown();
        }
    }
}
