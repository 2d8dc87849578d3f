package io.ltq.server.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.RdfTerm;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpreadsheetFormulasTest {
    @Test
    void copiesRepeatedTermOnce() {
        RdfTerm formula = RdfTerm.ofLiteral("=A1", null, null);

        Map<String, RdfTerm> row = SpreadsheetFormulas.escapeRow(Map.of("first", formula, "second", formula));

        assertThat(row.get("first").value()).isEqualTo("'=A1");
        assertThat(row.get("second")).isSameAs(row.get("first"));
    }
}
