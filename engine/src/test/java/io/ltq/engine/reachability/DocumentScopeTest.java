package io.ltq.engine.reachability;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentScopeTest {
    @ParameterizedTest
    @ValueSource(strings = {"http://a", "https://a", "HTTP://a/", "hTTpS://a/b"})
    void removesFragmentOfHttpIri(String url) {
        assertThat(DocumentScope.findDocumentUrl(url)).isEqualTo(url);
        assertThat(DocumentScope.findDocumentUrl(url + "#me")).isEqualTo(url);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "http://", "https://", "httpx://a", "https:/a/b", "http\032//a/", "urn:example:a"})
    void findsNoDocumentForOtherIri(String iri) {
        assertThat(DocumentScope.findDocumentUrl(iri)).isNull();
    }
}
