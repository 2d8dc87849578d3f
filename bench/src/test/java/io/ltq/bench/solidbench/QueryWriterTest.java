package io.ltq.bench.solidbench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryWriterTest {
    @Test
    void substitutesParametersThatTemplatesWriteWithDollarSign() {
        assertThat(QueryWriter.substituteLiterals("complex-1", "?fr :firstName $firstName"))
                .isEqualTo("?fr :firstName \"John\"");
        assertThat(QueryWriter.substituteLiterals("complex-6", "?tag :name $tagName, ?tagName"))
                .isEqualTo("?tag :name \"Augustine_of_Hippo\", ?tagName");
    }
}
