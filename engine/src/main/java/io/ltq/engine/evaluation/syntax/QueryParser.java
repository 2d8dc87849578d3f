package io.ltq.engine.evaluation.syntax;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.rdf.TermEncoding;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.irix.IRIException;
import org.apache.jena.irix.IRIx;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.query.Syntax;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.lang.SyntaxVarScope;
import org.apache.jena.sparql.lang.sparql_11.ParseException;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** Jena's SPARQL 1.1 grammar, without its dependence on the working directory, its logging and its global state. */
public final class QueryParser extends SPARQLParser11 {
    private static final int MAX_QUERY_LENGTH = 262_144;
    private static final int MAX_QUOTED_TOKEN_LENGTH = 40;
    private static final int MAX_LISTED_ALTERNATIVES = 8;
    /** What IRI() resolves a relative argument against if the query has no BASE. */
    private static final String DEFAULT_BASE = "https://base.invalid/";

    private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:");

    static {
        JenaSystem.init();
        // Jena would log each ill-formed literal of a query or a document, and has only this global setting for it.
        NodeValue.VerboseWarnings = false;
    }

    private boolean hasExplicitBase;

    private QueryParser(String text) {
        super(new LimitingTokenizer(text));
    }

    /**
     * Parses {@code text}.
     *
     * @throws LtqException if it is malformed, an update, or exceeds a limit
     */
    public static Query parseQuery(String text) {
        if (text.length() > MAX_QUERY_LENGTH) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the query has " + text.length() + " characters; the limit is " + MAX_QUERY_LENGTH);
        }
        return new QueryParser(text).readQuery();
    }

    static String formatPosition(int line, int column) {
        return "line " + Math.max(line, 1) + ", column " + Math.max(column, 1) + ": ";
    }

    @Override
    protected void setBase(String iri, int line, int column) {
        super.setBase(iri, line, column);
        hasExplicitBase = true;
    }

    @Override
    protected String resolveIRI(String iri, int line, int column) {
        boolean isAbsolute = SCHEME.matcher(iri).lookingAt();
        if (isAbsolute && !iri.contains("/.")) {
            return iri;
        }
        if (!isAbsolute && !hasExplicitBase) {
            throw createSyntaxError(line, column, "relative IRI <" + iri + "> needs a BASE declaration");
        }
        try {
            return getPrologue().getBase().resolve(iri).str();
        } catch (IRIException e) {
            throw createSyntaxError(line, column, "malformed IRI: " + e.getMessage());
        }
    }

    @Override
    protected Node createLiteral(String lexicalForm, @Nullable String language, @Nullable String datatypeIri) {
        if (datatypeIri == null || datatypeIri.equals(XSDDatatype.XSDstring.getURI())) {
            return super.createLiteral(lexicalForm, language, null);
        }
        LimitingTokenizer.checkValueLength(token, lexicalForm);
        return TermEncoding.createTypedLiteral(lexicalForm, datatypeIri);
    }

    private Query readQuery() {
        Query parsed = new Query();
        parsed.setSyntax(Syntax.syntaxSPARQL_11);
        parsed.setStrict(true);
        parsed.setBase(IRIx.create(DEFAULT_BASE));
        setQuery(parsed);
        try {
            QueryUnit();
            checkVariableScopes(parsed);
            parsed.resetResultVars();
            return parsed;
        } catch (ParseException e) {
            throw describeUnexpectedToken(e);
        } catch (QueryParseException e) {
            throw e.getLine() > 0 ? createSyntaxError(e.getLine(), e.getColumn(), e.getMessage()) : describeFailure(e);
        } catch (LtqException | VirtualMachineError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            // The generated tokenizer reports malformed input with Error and its subclass TokenMgrError.
            throw describeFailure(e);
        }
    }

    /**
     * Runs Jena's checks on a copy of the relevant clauses. On the query itself they would refuse GROUP BY outside
     * SELECT, and overlook that the variables of a trailing VALUES clause are in scope in SELECT.
     */
    private static void checkVariableScopes(Query parsed) {
        Query checked = new Query();
        checked.setSyntax(Syntax.syntaxSPARQL_11);
        ElementGroup pattern = new ElementGroup();
        checked.setQueryPattern(pattern);
        if (parsed.getQueryPattern() != null) {
            pattern.addElement(parsed.getQueryPattern());
        }
        if (parsed.isSelectType()) {
            List<Var> valuesVariables = parsed.hasValues() ? parsed.getValuesVariables() : List.of();
            pattern.addElement(new ElementData(valuesVariables, List.of()));
            checked.setQuerySelectType();
            checked.setQueryResultStar(parsed.isQueryResultStar());
            if (!parsed.isQueryResultStar()) {
                checked.getProject().addAll(parsed.getProject());
            }
            if (parsed.hasGroupBy()) {
                checked.getGroupBy().addAll(parsed.getGroupBy());
                valuesVariables.forEach(checked.getGroupBy()::add);
                checked.getAggregators().addAll(parsed.getAggregators());
            }
        }
        SyntaxVarScope.check(checked);
    }

    private LtqException describeFailure(Throwable failure) {
        return createSyntaxError(token.endLine, token.endColumn, failure.getMessage());
    }

    private static LtqException describeUnexpectedToken(ParseException failure) {
        Token unexpected = failure.currentToken.next;
        if (LimitingTokenizer.isUpdateKeyword(unexpected)) {
            return new LtqException(
                    ErrorCode.UNSUPPORTED_QUERY,
                    formatPosition(unexpected.beginLine, unexpected.beginColumn) + unexpected.image
                            + " belongs to SPARQL Update, which is not supported");
        }
        String image = unexpected.image.substring(0, Math.min(unexpected.image.length(), MAX_QUOTED_TOKEN_LENGTH));
        String cause = unexpected.kind == EOF ? "unexpected end of the query" : "unexpected \"" + image + "\"";
        List<String> alternatives = Arrays.stream(failure.expectedTokenSequences)
                .map(sequence -> failure.tokenImage[sequence[0]])
                .distinct()
                .toList();
        if (alternatives.size() <= MAX_LISTED_ALTERNATIVES) {
            cause += "; expected " + String.join(" or ", alternatives);
        }
        return createSyntaxError(unexpected.beginLine, unexpected.beginColumn, cause);
    }

    private static LtqException createSyntaxError(int line, int column, @Nullable String cause) {
        String text = String.valueOf(cause).replaceFirst("^Line \\d+, column \\d+: ", "");
        return new LtqException(ErrorCode.INVALID_QUERY, formatPosition(line, column) + text);
    }
}
