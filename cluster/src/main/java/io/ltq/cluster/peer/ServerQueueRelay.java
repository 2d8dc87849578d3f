package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.http.ServerQueues;
import io.netty.buffer.ByteBuf;

/** Exchanges with one peer the evidence that a pod server works through a queue. Confined to the connection's event loop. */
final class ServerQueueRelay {
    private final PeerConnection connection;
    private final ServerQueues queues;
    private final TimeSource time;
    private long sentSequenceNumber;

    ServerQueueRelay(PeerConnection connection, ServerQueues queues, TimeSource time) {
        this.connection = connection;
        this.queues = queues;
        this.time = time;
    }

    void sendNewProgress() {
        sentSequenceNumber = queues.exportProgress(
                sentSequenceNumber,
                time.getNanos(),
                progress -> connection.sendMessage(output -> writeProgress(progress, output), FetchPriority.NORMAL));
    }

    void readProgress(ByteBuf input) {
        queues.addPeerProgress(Frames.readJson(input, ServerQueues.Progress.class), time.getNanos());
    }

    private static void writeProgress(ServerQueues.Progress progress, ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.SERVER_PROGRESS);
        Frames.writeJson(output, progress);
        Frames.endFrame(output, startIndex);
    }
}
