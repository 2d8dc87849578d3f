package io.ltq.server.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QueryViewsTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @Test
    void sortsMillionsOfRowsOutsideEventLoop() {
        QueryEvent.End end = new QueryEvent.End(
                Completeness.COMPLETE, 4_000_000, Map.of(), Map.of(), List.of(), List.of(), List.of(), List.of());
        CompletableFuture<Boolean> isOnEventLoop = new CompletableFuture<>();
        QueryHandle query = Reflection.newProxy(QueryHandle.class, (proxy, method, arguments) -> {
            if (method.getName().equals("getTerminalEvent")) {
                return end;
            }
            isOnEventLoop.complete(Context.isOnEventLoopThread());
            return new int[0];
        });
        Context context = vertx.getOrCreateContext();

        context.runOnContext(unused -> QueryViews.sortRows(context, query));

        assertThat(isOnEventLoop).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(false);
    }
}
