package io.ltq.server.admission;

/** Why a new query gets {@code busy}. */
public enum Refusal {
    CAPACITY("the cluster has no capacity for another query now"),
    NO_SPARE_CAPACITY(
            "the cluster has no spare capacity now, which a query needs if it is a batch query, very large, of a new template, or one of many of its user"),
    COMPUTATION("the node has no capacity for another compute-bound query now"),
    COLD_START("the node has served few queries since its start, and too many are starting"),
    NODE_OVERLOADED("the node's running queries fill its memory, wait in a long queue or do not end");

    private final String detail;

    Refusal(String detail) {
        this.detail = detail;
    }

    String getDetail() {
        return detail;
    }
}
