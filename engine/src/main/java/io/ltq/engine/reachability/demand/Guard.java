package io.ltq.engine.reachability.demand;

import java.util.BitSet;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which the terms of {@code link} are followed. The bit sets are not modified.
 *
 * @param listing what the linking document must satisfy, or null
 */
record Guard(Var link, BitSet conditions, @Nullable Listing listing) {
    /**
     * Conditions that apply only where the document that matches {@code linkPattern} has values for them.
     *
     * @param conditions patterns on the link's properties, and the filters on their values
     */
    record Listing(int linkPattern, BitSet conditions) {}

    /** Returns whether this guard has every link that {@code other} has. */
    boolean coversGuard(Guard other) {
        if (!link.equals(other.link) || !ConditionTable.isSubset(conditions, other.conditions)) {
            return false;
        }
        return listing == null
                || (other.listing != null
                        && listing.linkPattern == other.listing.linkPattern
                        && ConditionTable.isSubset(listing.conditions, other.listing.conditions));
    }
}
