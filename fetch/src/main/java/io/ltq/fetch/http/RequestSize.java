package io.ltq.fetch.http;

import java.util.List;

/** Measures a request head as SETTINGS_MAX_HEADER_LIST_SIZE does, a little too high. */
final class RequestSize {
    /** No common server or proxy has a lower default limit. */
    static final int UNIVERSAL_BYTES = 4096;

    /** Covers the fields that every request has, and the names and overhead of the others. */
    private static final int FIXED_BYTES = 800;

    private RequestSize() {}

    static int countHeadBytes(Exchange exchange) {
        int byteCount = FIXED_BYTES + exchange.getUrl().bytes().length;
        List<HeaderField> fields = exchange.getHeaderFields();
        for (int index = 0; index < fields.size(); index++) {
            byteCount += fields.get(index).value.length;
        }
        return byteCount;
    }

    /** The URL counts as a field. */
    static int countLargestFieldBytes(Exchange exchange) {
        int byteCount = exchange.getUrl().bytes().length;
        for (HeaderField field : exchange.getHeaderFields()) {
            byteCount = Math.max(byteCount, field.value.length);
        }
        return byteCount;
    }

    /** Returns whether a response with {@code status} rejects {@code exchange} for its size. nginx sends 400 for a long field. */
    static boolean isRejection(int status, Exchange exchange) {
        return status == 414 || status == 431 || (status == 400 && countHeadBytes(exchange) > UNIVERSAL_BYTES);
    }

    /** Returns the failure of a request that the server rejected as {@code reaction} says. */
    static Failure createRejection(Exchange exchange, int status, String reaction) {
        StringBuilder detail = new StringBuilder(reaction)
                .append(". The request may be too large for it; its sizes in bytes are: URL ")
                .append(exchange.getUrl().bytes().length);
        for (HeaderField field : exchange.getHeaderFields()) {
            detail.append(", ").append(field.name.text).append(' ').append(field.value.length);
        }
        return new Failure(Failure.Kind.PROTOCOL_ERROR, status, detail.toString());
    }
}
