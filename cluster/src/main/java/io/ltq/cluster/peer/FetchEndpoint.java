package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerHandler;
import io.netty.buffer.ByteBuf;

/** Dispatches one connection's frames to this node's two roles on it, executor and owner. */
record FetchEndpoint(
        RequestSender sender,
        BodyDownloader bodyDownloader,
        RequestServer server,
        PauseRelay pauseRelay,
        StorageRootRelay rootRelay,
        CallRelay callRelay,
        ServerQueueRelay queueRelay)
        implements PeerHandler {
    @Override
    public void onFrame(byte type, ByteBuf input) {
        switch (type) {
            case Frames.OPEN_SESSION -> server.readOpenSession(input);
            case Frames.USE_PREDICATES -> server.readPredicates(input);
            case Frames.REQUESTS -> server.readRequests(input);
            case Frames.DEADLINE -> server.readDeadline(input);
            case Frames.CREDENTIAL -> server.readCredential(input);
            case Frames.CLOSE_SESSION -> server.readCloseSession(input);
            case Frames.READ_BODY -> server.readChunkRequest(input);
            case Frames.RELEASE_BODY -> server.readBodyRelease(input);
            case Frames.FOLLOWED_LINKS -> sender.readFollowedLinks(input);
            case Frames.RESULT -> sender.readResult(input);
            case Frames.LARGE_RESULT -> sender.readLargeResult(input);
            case Frames.RETURNED -> sender.readReturnedRequest(input);
            case Frames.FAULT_DELAY -> sender.readFaultDelay(input);
            case Frames.POOL_DELAY -> sender.readPoolDelay(input);
            case Frames.OCCUPANCY -> sender.readOccupancy(input);
            case Frames.BODY_CHUNK -> bodyDownloader.readChunk(input);
            case Frames.POD_PAUSE -> pauseRelay.readPause(input);
            case Frames.STORAGE_ROOT -> rootRelay.readRoot(input);
            case Frames.CALL -> callRelay.readCall(input);
            case Frames.REPLY -> callRelay.readReply(input);
            case Frames.SERVER_PROGRESS -> queueRelay.readProgress(input);
            default -> {
                // The frame is an optional addition of a later release; see Frames.
            }
        }
    }

    @Override
    public void onBatchEnd() {
        server.flushSessions();
        sender.deliverResults();
        sender.sendQueuedRequests();
    }

    @Override
    public void onBatchSent(ByteBuf batch) {
        server.recordResults(batch);
    }

    @Override
    public void onTick() {
        server.trimHistory();
        server.reportOccupancy();
        server.reportFaultDelays();
        server.releaseExpiredReservations();
        sender.recordFaultDelays();
        pauseRelay.sendNewPauses();
        rootRelay.sendNewRoots();
        callRelay.failOverdueCalls();
        queueRelay.sendNewProgress();
    }

    @Override
    public void onClose() {
        sender.retryOpenRequests();
        server.closeSessions();
        callRelay.failOpenCalls();
    }
}
