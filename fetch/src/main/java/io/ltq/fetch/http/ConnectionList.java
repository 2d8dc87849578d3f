package io.ltq.fetch.http;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * An intrusive linked list in the order of insertion. An HTTP/1.1 connection enters and leaves two lists per request,
 * and a hash set would cost several cache misses each time. Confined to its event loop.
 */
final class ConnectionList {
    /** A connection's membership in one particular list. */
    static final class Node {
        private final @Nullable Connection connection;
        private Node previous = this;
        private Node next = this;
        private boolean linked;

        Node(@Nullable Connection connection) {
            this.connection = connection;
        }

        boolean isLinked() {
            return linked;
        }
    }

    private final Node sentinel = new Node(null);
    private int size;

    /** Appends {@code node} and returns true, unless it is in the list. */
    boolean add(Node node) {
        if (node.linked) {
            return false;
        }
        node.linked = true;
        node.previous = sentinel.previous;
        node.next = sentinel;
        sentinel.previous.next = node;
        sentinel.previous = node;
        size++;
        return true;
    }

    void remove(Node node) {
        if (node.linked) {
            node.linked = false;
            node.previous.next = node.next;
            node.next.previous = node.previous;
            node.previous = node;
            node.next = node;
            size--;
        }
    }

    Connection getFirst() {
        return requireNonNull(sentinel.next.connection);
    }

    Connection getLast() {
        return requireNonNull(sentinel.previous.connection);
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }
}
