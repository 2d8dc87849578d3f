package io.ltq.engine.evaluation.syntax;

import java.io.StringReader;
import org.apache.jena.sparql.lang.sparql_11.JavaCharStream;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11TokenManager;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.apache.jena.sparql.lang.sparql_11.TokenMgrError;

/** Jena's tokenizer, which reports malformed text at the start of the token and not where it gave up. */
final class TextTokenizer extends SPARQLParser11TokenManager {
    private final String text;

    TextTokenizer(String text) {
        super(new JavaCharStream(new StringReader(text), 1, 1, text.length() + 1));
        this.text = text;
    }

    @Override
    public Token getNextToken() {
        try {
            return super.getNextToken();
        } catch (TokenMgrError e) {
            throw SyntaxErrors.describeInvalidToken(text, input_stream.getBeginLine(), input_stream.getBeginColumn());
        } catch (VirtualMachineError e) {
            throw e;
        } catch (Error e) {
            // The generated stream throws a plain Error.
            throw SyntaxErrors.createSyntaxError(
                    input_stream.getEndLine(),
                    input_stream.getEndColumn(),
                    "a Unicode escape needs four hexadecimal digits, also in a comment");
        }
    }
}
