package io.ltq.engine.evaluation.syntax;

import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.DATATYPE;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.IRIref;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.LANGTAG;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.STRING_LITERAL2;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.TermEncoding;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.apache.jena.vocabulary.RDF;

/** Validates a term from a request and turns it into the tokens that denote it. */
final class TermTokens {
    private static final Pattern ABSOLUTE_IRI = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:[^<>\"{}|^`\\\\\\x00-\\x20]*");
    private static final Pattern LANGUAGE_TAG = Pattern.compile("[A-Za-z]{1,8}(-[A-Za-z0-9]{1,8}){0,16}");

    private TermTokens() {}

    /** Throws {@code invalid_request}, naming {@code field}, unless {@code term} is a well-formed IRI or literal. */
    static List<Token> createTokens(String field, RdfTerm term) {
        require(term != null && term.value() != null, field, "must be a term with \"type\" and \"value\"");
        require(
                term.value().codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE),
                field + ".value",
                "has an unpaired surrogate");
        if (RdfTerm.IRI.equals(term.type())) {
            require(term.datatype() == null && term.language() == null, field, "is an IRI with a datatype or language");
            return List.of(createIriToken(field + ".value", term.value()));
        }
        require(RdfTerm.LITERAL.equals(term.type()), field + ".type", "must be \"uri\" or \"literal\"");
        return createLiteralTokens(field, term);
    }

    private static List<Token> createLiteralTokens(String field, RdfTerm term) {
        // The parser only strips the quotes and resolves escape sequences.
        Token string = new Token(STRING_LITERAL2, '"' + term.value().replace("\\", "\\\\") + '"');
        String datatype = term.datatype();
        boolean isTaggedType = RDF.dtLangString.getURI().equals(datatype);
        if (term.language() != null) {
            require(datatype == null || isTaggedType, field, "has both a datatype and a language");
            require(LANGUAGE_TAG.matcher(term.language()).matches(), field + ".xml:lang", "must be a language tag");
            return List.of(string, new Token(LANGTAG, "@" + term.language()));
        }
        if (datatype == null) {
            return List.of(string);
        }
        require(!isTaggedType, field, "has the datatype rdf:langString but no language");
        Token datatypeToken = createIriToken(field + ".datatype", datatype);
        // An ill-formed date or number would make every comparison an error, and the answer silently empty.
        require(
                !(TermEncoding.toNode(term).getLiteralDatatype() instanceof XSDDatatype type)
                        || type.isValid(term.value()),
                field + ".value",
                "is not a valid <" + datatype + ">");
        return List.of(string, new Token(DATATYPE, "^^"), datatypeToken);
    }

    private static Token createIriToken(String field, String iri) {
        require(
                ABSOLUTE_IRI.matcher(iri).matches(),
                field,
                "must be an absolute IRI without spaces or any of <>\"{}|^`\\");
        return new Token(IRIref, "<" + iri + ">");
    }

    private static void require(boolean condition, String field, String defect) {
        if (!condition) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, field + " " + defect);
        }
    }
}
