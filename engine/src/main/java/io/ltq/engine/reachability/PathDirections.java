package io.ltq.engine.reachability;

import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.Path;

/** Tells in which direction the triples of a pattern point. */
public final class PathDirections {
    private PathDirections() {}

    /** Returns whether the path of {@code pattern} has a {@code ^}. */
    public static boolean hasInverseStep(TriplePath pattern) {
        return !pattern.isTriple() && hasInverseStep(pattern.getPath());
    }

    private static boolean hasInverseStep(Path path) {
        if (path instanceof P_Path2 binary) {
            return hasInverseStep(binary.getLeft()) || hasInverseStep(binary.getRight());
        }
        if (path instanceof P_Path1 unary) {
            return path instanceof P_Inverse || hasInverseStep(unary.getSubPath());
        }
        return path instanceof P_NegPropSet negated && !negated.getBwdNodes().isEmpty();
    }
}
