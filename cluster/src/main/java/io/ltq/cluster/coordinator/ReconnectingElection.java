package io.ltq.cluster.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.Vote;

/**
 * Replaces the connections of an election that has found no leader within {@code interval}, repeatedly. Each new
 * connection repeats the last vote.
 *
 * <p>ZooKeeper keeps these connections through a network outage. It and TCP both double their gaps between
 * retransmissions, so a member would stay absent for up to the outage's length again. See
 * journal/bugs/coordinator-rejoins-late.md.
 */
record ReconnectingElection(Election delegate, QuorumCnxManager connections, Duration interval) implements Election {
    /** Far above the duration of an election among members that reach each other. */
    static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(3);

    @Override
    public Vote lookForLeader() throws InterruptedException {
        CountDownLatch end = new CountDownLatch(1);
        Thread reconnector = new Thread(() -> reconnectUntil(end), "ltq-election-reconnector");
        reconnector.setDaemon(true);
        reconnector.start();
        try {
            return delegate.lookForLeader();
        } finally {
            end.countDown();
        }
    }

    @Override
    public void shutdown() {
        delegate.shutdown();
    }

    private void reconnectUntil(CountDownLatch end) {
        while (!Uninterruptibles.awaitUninterruptibly(end, interval)) {
            connections.softHalt();
            connections.connectAll();
        }
    }
}
