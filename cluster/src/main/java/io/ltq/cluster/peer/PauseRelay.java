package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.SharedPauses;
import io.netty.buffer.ByteBuf;

/** Exchanges the pods' pauses with one peer, since either node may own a paused pod next. Confined to the connection's event loop. */
final class PauseRelay {
    private final PeerConnection connection;
    private final SharedPauses pauses;
    private long sentSequenceNumber = -1;

    PauseRelay(PeerConnection connection, SharedPauses pauses) {
        this.connection = connection;
        this.pauses = pauses;
    }

    void sendNewPauses() {
        sentSequenceNumber = pauses.exportPauses(
                sentSequenceNumber,
                pause -> connection.sendMessage(output -> writePause(pause, output), FetchPriority.BACKGROUND));
    }

    void readPause(ByteBuf input) {
        pauses.addPeerPause(Frames.readJson(input, SharedPauses.Pause.class));
    }

    private static void writePause(SharedPauses.Pause pause, ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.POD_PAUSE);
        Frames.writeJson(output, pause);
        Frames.endFrame(output, startIndex);
    }
}
