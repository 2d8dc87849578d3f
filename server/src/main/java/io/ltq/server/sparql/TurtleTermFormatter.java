package io.ltq.server.sparql;

import java.util.regex.Pattern;
import org.apache.jena.atlas.io.AWriter;
import org.apache.jena.riot.out.NodeFormatterTTL;

/** Formats terms for Turtle and TSV. Jena also omits the quotes of numbers that lack digits, such as {@code -} or {@code e1}. */
final class TurtleTermFormatter extends NodeFormatterTTL {
    private static final Pattern MISSING_DIGITS = Pattern.compile("[+-]?(?:[eE]|\\z)");

    @Override
    protected boolean writeLiteralAbbreviated(AWriter writer, String lexicalForm, String datatypeIri) {
        return !MISSING_DIGITS.matcher(lexicalForm).lookingAt()
                && super.writeLiteralAbbreviated(writer, lexicalForm, datatypeIri);
    }
}
