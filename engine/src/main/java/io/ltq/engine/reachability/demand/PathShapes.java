package io.ltq.engine.reachability.demand;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;

/** Classifies and rewrites property paths by the documents that their evaluation needs. */
final class PathShapes {
    private PathShapes() {}

    /** Returns equivalent patterns whose paths are neither sequences nor inverses. */
    static List<TriplePath> splitPath(Node subject, Path path, Node object, Supplier<Var> variables) {
        if (path instanceof P_Seq sequence) {
            Var middle = variables.get();
            List<TriplePath> patterns = new ArrayList<>(splitPath(subject, sequence.getLeft(), middle, variables));
            patterns.addAll(splitPath(middle, sequence.getRight(), object, variables));
            return patterns;
        }
        return path instanceof P_Inverse inverse
                ? splitPath(object, inverse.getSubPath(), subject, variables)
                : List.of(new TriplePath(subject, path, object));
    }

    /** Returns whether each match of {@code pattern} is one triple whose subject is the pattern's subject. */
    static boolean isForwardStep(TriplePath pattern) {
        return pattern.isTriple() || isForwardStep(pattern.getPath());
    }

    /** Returns whether a match of {@code pattern} can pass through terms between its ends. */
    static boolean hasInnerNodes(TriplePath pattern) {
        return !pattern.isTriple() && hasInnerNodes(pattern.getPath());
    }

    /** Returns a path that leads to every inner node of {@code path}, from either end: any of its steps, repeated. */
    static Path createInnerPath(Path path) {
        return new P_OneOrMore1(streamSteps(path).distinct().reduce(P_Alt::new).orElseThrow());
    }

    private static boolean isForwardStep(Path path) {
        if (path instanceof P_Alt alternative) {
            return isForwardStep(alternative.getLeft()) && isForwardStep(alternative.getRight());
        }
        return path instanceof P_Link
                || (path instanceof P_NegPropSet negated
                        && negated.getBwdNodes().isEmpty());
    }

    private static boolean hasInnerNodes(Path path) {
        if (path instanceof P_Alt alternative) {
            return hasInnerNodes(alternative.getLeft()) || hasInnerNodes(alternative.getRight());
        }
        if (path instanceof P_Inverse || path instanceof P_ZeroOrOne) {
            return hasInnerNodes(((P_Path1) path).getSubPath());
        }
        return path instanceof P_Path1 || path instanceof P_Seq;
    }

    private static Stream<Path> streamSteps(Path path) {
        if (path instanceof P_Inverse inverse) {
            return streamSteps(inverse.getSubPath())
                    .map(step -> step instanceof P_Inverse inverted ? inverted.getSubPath() : new P_Inverse(step));
        }
        if (path instanceof P_Path2 binary) {
            return Stream.concat(streamSteps(binary.getLeft()), streamSteps(binary.getRight()));
        }
        return path instanceof P_Path1 unary ? streamSteps(unary.getSubPath()) : Stream.of(path);
    }
}
