package io.ltq.fetch.http;

import io.ltq.engine.spi.FetchPriority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The exchanges that wait for one origin's connections. The pods' permits bound it. Confined to its event loop. */
final class ExchangeQueue {
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private final ArrayDeque<Exchange> backgroundExchanges = new ArrayDeque<>(1);
    private final ArrayDeque<Exchange> newConnectionExchanges = new ArrayDeque<>(1);

    /** An urgent exchange passes the other foreground ones unless {@code multiplexed}, in which case they share a write. */
    void addExchange(Exchange exchange, boolean multiplexed) {
        if (exchange.requiresNewConnection()) {
            newConnectionExchanges.addLast(exchange);
        } else if (exchange.getPriority().isBackground()) {
            backgroundExchanges.addLast(exchange);
        } else if (!multiplexed && exchange.getPriority() == FetchPriority.URGENT) {
            exchanges.addFirst(exchange);
        } else {
            exchanges.addLast(exchange);
        }
    }

    int size() {
        return getAnyConnectionCount() + getNewConnectionCount();
    }

    /** Returns the number of exchanges that take any connection. */
    int getAnyConnectionCount() {
        return exchanges.size() + backgroundExchanges.size();
    }

    /** Returns the number of exchanges that take only a connection that has not been used. */
    int getNewConnectionCount() {
        return newConnectionExchanges.size();
    }

    /** Offers the foreground exchanges to {@code connection}, followed by the background ones that fit its window. */
    void sendRequests(Connection connection) {
        int windowSize = connection.getEvidence().getSendWindow();
        while (exchanges.size() < windowSize && !backgroundExchanges.isEmpty()) {
            exchanges.addLast(backgroundExchanges.removeFirst());
        }
        if (!exchanges.isEmpty()) {
            connection.sendRequests(exchanges);
        }
    }

    void sendFirstRequests(Connection newConnection) {
        newConnection.sendRequests(newConnectionExchanges);
    }

    void allowReusedConnections() {
        exchanges.addAll(newConnectionExchanges);
        newConnectionExchanges.clear();
    }

    void failExchanges(Failure failure) {
        retainExchanges(exchange -> {
            exchange.onFailure(failure);
            return false;
        });
    }

    /** Keeps, in their order, the exchanges that {@code filter} accepts. It may add others. */
    void retainExchanges(Predicate<Exchange> filter) {
        for (ArrayDeque<Exchange> deque : List.of(exchanges, backgroundExchanges, newConnectionExchanges)) {
            List<Exchange> candidates = new ArrayList<>(deque);
            deque.clear();
            candidates.stream().filter(filter).forEachOrdered(deque::addLast);
        }
    }
}
