package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.SharedPauses;
import io.netty.buffer.ByteBuf;

/** Exchanges the pods' pauses with one peer, since either node may own a paused pod next. Confined to the connection's event loop. */
final class PauseRelay {
    private final PeerConnection connection;
    private final SharedPauses pauses;
    private final TimeSource time;
    private long sentSequenceNumber = -1;

    PauseRelay(PeerConnection connection, SharedPauses pauses, TimeSource time) {
        this.connection = connection;
        this.pauses = pauses;
        this.time = time;
    }

    void sendNewPauses() {
        sentSequenceNumber = pauses.exportPauses(sentSequenceNumber, this::sendPause);
    }

    void readPause(ByteBuf input) {
        long exportedAtNanos = input.readLong();
        SharedPauses.Pause pause = Frames.readJson(input, SharedPauses.Pause.class);
        pauses.addPeerPause(pause.withRemainingNanos(pause.remainingNanos() - connection.getAgeNanos(exportedAtNanos)));
    }

    private void sendPause(SharedPauses.Pause pause) {
        long exportedAtNanos = time.getNanos();
        connection.sendMessage(output -> writePause(pause, exportedAtNanos, output), FetchPriority.BACKGROUND);
    }

    private static void writePause(SharedPauses.Pause pause, long exportedAtNanos, ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.POD_PAUSE);
        output.writeLong(exportedAtNanos);
        Frames.writeJson(output, pause);
        Frames.endFrame(output, startIndex);
    }
}
