package io.ltq.engine.evaluation.plan;

/** When an operator's rows are produced. */
public enum Emission {
    /** Every row as soon as its documents have arrived. */
    STREAMING("streams"),
    /** Some rows at once, the others when the document set is closed. */
    MIXED("streams in part"),
    /** Every row when the document set is closed. */
    BLOCKING("waits");

    private final String label;

    Emission(String label) {
        this.label = label;
    }

    /** Returns the emission of rows that need a row of each of two inputs. */
    public Emission joinWith(Emission other) {
        return compareTo(other) >= 0 ? this : other;
    }

    /** Returns the emission of rows that need a row of either of two inputs. */
    public Emission unionWith(Emission other) {
        return this == other ? this : MIXED;
    }

    String getLabel() {
        return label;
    }
}
