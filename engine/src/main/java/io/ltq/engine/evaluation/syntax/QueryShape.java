package io.ltq.engine.evaluation.syntax;

import io.ltq.api.RdfTerm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;

/**
 * The text of a query with placeholders for the IRIs, plain strings and parameters in subject or object position or in VALUES.
 * It is found without parsing, for a subset of SPARQL in which neighbouring tokens tell the position of a term. That subset
 * has no other literal, no constant in an expression, no named graph and no relative IRI.
 *
 * <p>Invariant: if {@code text} is a valid query, then binding its placeholders gives the original query, and equal
 * terms have one placeholder.
 *
 * @param terms the IRIs and strings in SPARQL syntax, by the index of their placeholder
 */
public record QueryShape(String text, List<String> terms) {
    private static final int MAX_TEXT_LENGTH = 8192;

    /** Absolute and printable, and so the same before and after parsing unless it has a dot segment. */
    private static final Pattern PLAIN_IRI = Pattern.compile("https?://[!#-;=?-\\[\\]_a-z~]{1,500}+");

    /** Needs no escape between either kind of quotes. */
    private static final Pattern PLAIN_STRING = Pattern.compile("[^\"'\\\\\\p{Cntrl}\\p{Cs}]{1,500}+");

    private static final String PREFIXED_NAME = "(?:\\w[\\w.-]*+)?:(?:[\\w:%][\\w.:%-]*(?<!\\.))?";

    /** After spaces and comments: an IRI, a string, a variable, a prefixed name, a word, any other character, or the end. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?:[ \\t\\r\\n]++|#[^\\r\\n]*+)*+" + "(<[^<>\"{}|^`\\x00-\\x20]*+>|\"[^\"]*+\"|'[^']*+'|[?$]\\w++|"
                    + PREFIXED_NAME + "|\\w[\\w.-]*+|\\S|\\z)");

    /** Keywords need no space between them, so a word may contain one. */
    private static final Pattern EXCLUDED_WORD =
            Pattern.compile("BASE|CONSTRUCT|DESCRIBE|FROM|GRAPH|SERVICE|TRUE|FALSE|.VALUES|VALUES.|[\\d.-]");

    /** Returns null if the query is outside the subset, or has no such term. */
    public static @Nullable QueryShape findShape(String query, Map<String, RdfTerm> parameters) {
        return query.length() > MAX_TEXT_LENGTH || query.indexOf('\\') >= 0
                ? null
                : new Scanner(query, parameters).scanQuery();
    }

    /** Returns the placeholder of {@code iri}, or null if it has none. */
    public @Nullable String findPlaceholder(String iri) {
        int index = terms.indexOf('<' + iri + '>');
        return index < 0 ? null : Placeholders.formatPlaceholder(index);
    }

    public Placeholders createPlaceholders() {
        return new Placeholders(
                terms.stream().map(term -> term.substring(1, term.length() - 1)).toList());
    }

    private static final class Scanner {
        private final String query;
        private final Map<String, RdfTerm> parameters;
        private final StringBuilder text = new StringBuilder();
        private final List<String> terms = new ArrayList<>();

        /** The namespaces and predicates that are written as IRIs. */
        private final List<String> vocabulary = new ArrayList<>(List.of(RDF.getURI()));

        private final Set<String> usedParameters = new HashSet<>();
        private String previous = "";
        private String token = "";
        private String next = "";
        private int tokenEnd;
        private int copiedLength;
        private int braceDepth;
        private int parenthesisDepth;
        private boolean isInValues;

        Scanner(String query, Map<String, RdfTerm> parameters) {
            this.query = query;
            this.parameters = parameters;
        }

        @Nullable
        QueryShape scanQuery() {
            Matcher tokens = TOKEN.matcher(query);
            int nextEnd = 0;
            do {
                if (!tokens.region(nextEnd, query.length()).lookingAt()) {
                    return null;
                }
                previous = token;
                token = next;
                tokenEnd = nextEnd;
                next = tokens.group(1);
                nextEnd = tokens.end();
                if (!token.isEmpty() && !acceptToken()) {
                    return null;
                }
            } while (!next.isEmpty());
            // Such an IRI could equal a predicate or a prefixed name.
            boolean isInVocabulary =
                    terms.stream().anyMatch(term -> vocabulary.stream().anyMatch(iri -> term.startsWith(iri, 1)));
            return terms.isEmpty() || isInVocabulary || usedParameters.size() < parameters.size()
                    ? null
                    : new QueryShape(
                            text.append(query, copiedLength, query.length()).toString(), List.copyOf(terms));
        }

        private boolean acceptToken() {
            char first = token.charAt(0);
            if (token.length() > 1 && first == '<') {
                return acceptIri(token.substring(1, token.length() - 1));
            }
            if (token.length() > 1 && (first == '"' || first == '\'')) {
                return !isAnyOf(next, "@^")
                        && isSubjectOrObject()
                        && replaceString(token.substring(1, token.length() - 1));
            }
            if (first == '?' || first == '$') {
                return !parameters.containsKey(token.substring(1)) || acceptParameter(token.substring(1));
            }
            if (token.indexOf(':') >= 0) {
                return token.startsWith("_:") || isVocabulary();
            }
            if (isWord(token)) {
                isInValues |= token.equalsIgnoreCase("VALUES");
                boolean isSliceBound = previous.equalsIgnoreCase("LIMIT") || previous.equalsIgnoreCase("OFFSET");
                return isSliceBound
                        ? StringUtils.isNumeric(token)
                        : !EXCLUDED_WORD.matcher(token.toUpperCase(Locale.ROOT)).find();
            }
            braceDepth += first == '{' ? 1 : first == '}' ? -1 : 0;
            parenthesisDepth += first == '(' ? 1 : first == ')' ? -1 : 0;
            isInValues &= first != '}';
            return first != '_' && first != '"' && first != '\'' && first <= '~';
        }

        private boolean acceptIri(String iri) {
            if (isSubjectOrObject()) {
                return replaceIri(iri);
            }
            vocabulary.add(iri);
            return isVocabulary() && !iri.contains("/.");
        }

        private boolean acceptParameter(String name) {
            RdfTerm term = parameters.get(name);
            usedParameters.add(name);
            return term != null
                    && term.value() != null
                    && !isInValues
                    && isSubjectOrObject()
                    && (term.equals(RdfTerm.ofIri(term.value()))
                            ? replaceIri(term.value())
                            : term.equals(RdfTerm.ofLiteral(term.value(), null, null)) && replaceString(term.value()));
        }

        /** Returns whether the token names a namespace, a predicate or a class. */
        private boolean isVocabulary() {
            return parenthesisDepth == 0
                    && (!isSubjectOrObject() || previous.equals("a") || previous.equals("rdf:type"));
        }

        /**
         * A predicate follows a term or a semicolon, and precedes a term or a path operator. The one after a collection is
         * mistaken, but a query with the {@code rdf:nil} of a collection is not shared.
         */
        private boolean isSubjectOrObject() {
            if (isInValues || braceDepth == 0 || parenthesisDepth > 0) {
                return isInValues;
            }
            return isAnyOf(previous, "{}.)") || isAnyOf(next, ".;,]{}") || (isWord(next) && !next.equals("a"));
        }

        private boolean replaceIri(String iri) {
            return PLAIN_IRI.matcher(iri).matches() && !iri.contains("/.") && replaceToken('<', iri, '>');
        }

        /** A long string begins like an empty one, which is not plain. */
        private boolean replaceString(String value) {
            return PLAIN_STRING.matcher(value).matches() && replaceToken('"', value, '"');
        }

        private boolean replaceToken(char opening, String value, char closing) {
            String term = opening + value + closing;
            if (!terms.contains(term)) {
                terms.add(term);
            }
            text.append(query, copiedLength, tokenEnd - token.length())
                    .append(opening)
                    .append(Placeholders.formatPlaceholder(terms.indexOf(term)))
                    .append(closing);
            copiedLength = tokenEnd;
            return terms.size() <= Placeholders.MAX_COUNT;
        }

        private static boolean isAnyOf(String token, String characters) {
            return token.length() == 1 && characters.contains(token);
        }

        private static boolean isWord(String token) {
            return !token.isEmpty() && Character.isLetterOrDigit(token.charAt(0)) && token.indexOf(':') < 0;
        }
    }
}
