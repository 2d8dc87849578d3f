package io.ltq.server.sparql;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.RdfTerm;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The characters of XML 1.0. RDF terms may have others, which not even a character reference can denote. */
final class XmlCharacters {
    private XmlCharacters() {}

    /** Throws {@code not_acceptable} if XML cannot represent a term of {@code row}. */
    static void requireRepresentable(Map<String, RdfTerm> row) {
        row.forEach((variable, term) -> {
            requireRepresentable(variable, term.value());
            requireRepresentable(variable, term.datatype());
            requireRepresentable(variable, term.language());
        });
    }

    private static void requireRepresentable(String variable, @Nullable String text) {
        for (int index = 0; text != null && index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= 0xFFFE || (character < ' ' && "\t\n\r".indexOf(character) < 0)) {
                throw new LtqException(
                        ErrorCode.NOT_ACCEPTABLE,
                        "XML cannot represent the character U+%04X in a value of ?%s; request another format"
                                .formatted((int) character, variable));
            }
        }
    }
}
