package io.ltq.engine.evaluation.syntax;

import static io.ltq.engine.evaluation.syntax.SyntaxErrors.createSyntaxError;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.TermEncoding;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.irix.IRIException;
import org.apache.jena.irix.IRIx;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.query.Syntax;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.lang.SyntaxVarScope;
import org.apache.jena.sparql.lang.sparql_11.ParseException;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11TokenManager;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.PatternVars;
import org.apache.jena.sparql.syntax.TripleCollectorMark;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** Jena's SPARQL 1.1 grammar, without its dependence on the working directory, its logging and its global state. */
public final class QueryParser extends SPARQLParser11 {
    private static final int MAX_QUERY_LENGTH = 262_144;
    /** What IRI() resolves a relative argument against if the query has no BASE. */
    private static final String DEFAULT_BASE = "https://base.invalid/";

    private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:");

    static {
        JenaSystem.init();
        // Jena would log each ill-formed literal of a query or a document, and has only this global setting for it.
        NodeValue.VerboseWarnings = false;
    }

    private final ExpansionBudget budget = new ExpansionBudget();
    private boolean hasExplicitBase;

    private QueryParser(SPARQLParser11TokenManager tokenizer) {
        super(tokenizer);
    }

    public static Query parseQuery(String text) {
        return parseQuery(text, Map.of());
    }

    /**
     * Parses {@code text} with the terms of {@code parameters} in place of the variables of those names.
     *
     * @throws LtqException if it is malformed, an update, or exceeds a limit, or if a parameter is invalid
     */
    public static Query parseQuery(String text, Map<String, RdfTerm> parameters) {
        if (text.length() > MAX_QUERY_LENGTH) {
            throw new LtqException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the query has " + text.length() + " characters; the limit is " + MAX_QUERY_LENGTH);
        }
        TextTokenizer tokenizer = new TextTokenizer(text);
        QueryParser parser = new QueryParser(new LimitingTokenizer(tokenizer::getNextToken));
        Token beforeFirstToken = parser.token;
        Query parsed = parser.runProduction(text, parser::readCheckedQuery);
        if (parameters.isEmpty()) {
            return parsed;
        }
        List<Token> tokens = Stream.iterate(beforeFirstToken.next, Objects::nonNull, token -> token.next)
                .toList();
        tokens.forEach(token -> token.next = null);
        Iterator<Token> substituted =
                ParameterSubstitution.substituteParameters(tokens, parameters).iterator();
        QueryParser secondParser = new QueryParser(new LimitingTokenizer(substituted::next));
        return secondParser.runProduction(text, secondParser::readSubstitutedQuery);
    }

    /**
     * Parses a property path with the prefixes and the base of {@code query}. The caller bounds its depth.
     *
     * @throws LtqException if it is malformed or its IRIs exceed the limit
     */
    public static Path parsePath(String text, Query query) {
        QueryParser parser = new QueryParser(new TextTokenizer(text));
        parser.setPrologue(query.getPrologue());
        parser.hasExplicitBase = !DEFAULT_BASE.equals(query.getBaseURI());
        return parser.runProduction(text, parser::readPath);
    }

    @Override
    protected void setBase(String iri, int line, int column) {
        super.setBase(iri, line, column);
        hasExplicitBase = true;
    }

    /** Jena's algebra has no projection for {@code SELECT *}, so the subquery would not be a scope of its own. */
    @Override
    protected Query endSubSelect(int line, int column) {
        Query subquery = super.endSubSelect(line, column);
        if (!subquery.hasGroupBy() && !subquery.getProjectVars().isEmpty() && needsScope(subquery.getQueryPattern())) {
            subquery.setQueryResultStar(false);
        }
        return subquery;
    }

    /** Triple patterns with filters on their own variables mean the same in any scope, and may join the outer patterns. */
    private static boolean needsScope(Element pattern) {
        Collection<Var> variables = PatternVars.vars(pattern);
        return !(pattern instanceof ElementGroup group
                && group.getElements().stream()
                        .allMatch(element -> element instanceof ElementPathBlock
                                || (element instanceof ElementFilter filter
                                        && variables.containsAll(
                                                filter.getExpr().getVarsMentioned())
                                        && !hasExists(filter.getExpr()))));
    }

    private static boolean hasExists(Expr expression) {
        return expression instanceof ExprFunctionOp
                || (expression instanceof ExprFunction function
                        && function.getArgs().stream().anyMatch(QueryParser::hasExists));
    }

    @Override
    protected String resolveIRI(String iri, int line, int column) {
        boolean isAbsolute = SCHEME.matcher(iri).lookingAt();
        if (!isAbsolute && !hasExplicitBase) {
            throw createSyntaxError(line, column, "relative IRI <" + iri + "> needs a BASE declaration");
        }
        if (isAbsolute && !iri.contains("/.")) {
            budget.chargeTerm(token, iri.length());
            return iri;
        }
        budget.chargeTerm(token, getPrologue().getBaseURI().length() + iri.length());
        try {
            return getPrologue().getBase().resolve(iri).str();
        } catch (IRIException e) {
            throw createSyntaxError(line, column, "malformed IRI: " + e.getMessage());
        }
    }

    @Override
    protected String resolvePName(String name, int line, int column) {
        String iri = super.resolvePName(name, line, column);
        budget.chargeTerm(token, iri.length());
        return iri;
    }

    @Override
    protected void insert(
            TripleCollectorMark target,
            int index,
            Node subject,
            @Nullable Node predicate,
            @Nullable Path path,
            Node object) {
        budget.chargePattern(token, subject, path == null ? new P_Link(predicate) : path, object);
        super.insert(target, index, subject, predicate, path, object);
    }

    @Override
    protected Node createLiteral(String lexicalForm, @Nullable String language, @Nullable String datatypeIri) {
        if (datatypeIri == null || datatypeIri.equals(XSDDatatype.XSDstring.getURI())) {
            return super.createLiteral(lexicalForm, language, null);
        }
        LimitingTokenizer.checkValueLength(token, lexicalForm);
        return TermEncoding.createTypedLiteral(lexicalForm, datatypeIri);
    }

    /** Jena would parse the literal again, and refuse the query if a field overflows its representation. */
    @Override
    protected Expr asExpr(Node node) {
        return node.isLiteral() && node.getLiteralDatatype().getClass() == BaseDatatype.class
                ? new NodeValueNode(node)
                : super.asExpr(node);
    }

    private Query readQuery() throws ParseException {
        Query parsed = new Query();
        parsed.setSyntax(Syntax.syntaxSPARQL_11);
        parsed.setStrict(true);
        parsed.setBase(IRIx.create(DEFAULT_BASE));
        setQuery(parsed);
        QueryUnit();
        return parsed;
    }

    private Query readCheckedQuery() throws ParseException {
        Query parsed = readQuery();
        checkVariableScopes(parsed);
        parsed.resetResultVars();
        return parsed;
    }

    /** The query is valid without its parameters, and the grammar allows an IRI wherever it still has one. */
    private Query readSubstitutedQuery() {
        try {
            Query parsed = readQuery();
            parsed.resetResultVars();
            return parsed;
        } catch (ParseException e) {
            throw SyntaxErrors.createRefusal(
                    ErrorCode.INVALID_REQUEST, e.currentToken.next, "the parameter here must be an IRI, not a literal");
        }
    }

    private Path readPath() throws ParseException {
        Path path = Path();
        if (getNextToken().kind != EOF) {
            throw SyntaxErrors.createRefusal(ErrorCode.INVALID_QUERY, token, "expected \"/\", \"|\" or the end");
        }
        return path;
    }

    private <T> T runProduction(String text, Callable<T> production) {
        try {
            return production.call();
        } catch (ParseException e) {
            throw SyntaxErrors.describeUnexpectedToken(text, e);
        } catch (QueryParseException e) {
            throw e.getLine() > 0 ? createSyntaxError(e.getLine(), e.getColumn(), e.getMessage()) : describeFailure(e);
        } catch (LtqException e) {
            throw e;
        } catch (Exception e) {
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
}
