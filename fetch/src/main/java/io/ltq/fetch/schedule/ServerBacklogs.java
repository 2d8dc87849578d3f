package io.ltq.fetch.schedule;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.http.SendQuota;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link ServerBacklog} of each server that has exhausted its quota. Confined to the scheduler's event loop. */
final class ServerBacklogs {
    private final SchedulerHost host;
    private final RunningClock clock;
    private final Map<SendQuota, ServerBacklog> backlogsByQuota = new LinkedHashMap<>();

    ServerBacklogs(SchedulerHost host, RunningClock clock) {
        this.host = host;
        this.clock = clock;
    }

    /** Returns null if a background request to {@code pod} need not wait for its server. */
    @Nullable
    ServerBacklog findBacklog(Pod pod) {
        SendQuota quota = host.findQuota(pod.rules);
        if (quota == null) {
            return null;
        }
        if (quota.getFreeCount() <= 0) {
            return backlogsByQuota.computeIfAbsent(quota, ServerBacklog::new);
        }
        ServerBacklog backlog = backlogsByQuota.isEmpty() ? null : backlogsByQuota.get(quota);
        return backlog == null || backlog.isEmpty() ? null : backlog;
    }

    /** Passes the pods whose turn it is to {@code sender}. */
    void releasePods(Consumer<Pod> sender) {
        if (backlogsByQuota.isEmpty()) {
            return;
        }
        for (ServerBacklog backlog : List.copyOf(backlogsByQuota.values())) {
            for (Pod pod = backlog.pollPod(); pod != null; pod = backlog.pollPod()) {
                sender.accept(pod);
            }
            backlog.reportWait(clock.getNanos());
        }
        backlogsByQuota.values().removeIf(ServerBacklog::isEmpty);
    }
}
