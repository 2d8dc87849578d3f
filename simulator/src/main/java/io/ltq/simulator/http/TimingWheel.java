package io.ltq.simulator.http;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Releases each exchange at the first tick that is not before its due time. Confined to one event loop. */
final class TimingWheel {
    /** One revolution exceeds the longest delay even with a tick of 1 ms. */
    private static final int SLOT_COUNT = 4096;

    private final @Nullable Exchange[] slots = new Exchange[SLOT_COUNT];
    private final long tickMicros;
    private long currentTick;

    TimingWheel(long tickMicros, long nowMicros) {
        this.tickMicros = tickMicros;
        currentTick = nowMicros / tickMicros;
    }

    void scheduleExchange(Exchange exchange, long dueMicros) {
        exchange.dueTick = Math.max(currentTick + 1, (dueMicros + tickMicros - 1) / tickMicros);
        insertExchange(exchange);
    }

    void releaseDueExchanges(long nowMicros, Consumer<Exchange> consumer) {
        while (currentTick < nowMicros / tickMicros) {
            int slot = (int) (++currentTick % SLOT_COUNT);
            Exchange exchange = slots[slot];
            slots[slot] = null;
            while (exchange != null) {
                Exchange next = exchange.next;
                if (exchange.dueTick <= currentTick) {
                    consumer.accept(exchange);
                } else {
                    insertExchange(exchange);
                }
                exchange = next;
            }
        }
    }

    private void insertExchange(Exchange exchange) {
        int slot = (int) (exchange.dueTick % SLOT_COUNT);
        exchange.next = slots[slot];
        slots[slot] = exchange;
    }
}
