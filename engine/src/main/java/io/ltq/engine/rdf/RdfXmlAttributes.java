package io.ltq.engine.rdf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;

/** The attributes of one RDF/XML element, divided into those of the syntax and those that state properties. */
final class RdfXmlAttributes {
    /** Documents from before 2004 write these without a namespace. */
    private static final Set<String> UNQUALIFIED_NAMES = Set.of("ID", "about", "resource", "parseType", "type");

    record Property(String namespace, String localName, String value) {}

    final List<Property> properties = new ArrayList<>();
    private final Map<String, String> syntaxValuesByName = new HashMap<>();

    RdfXmlAttributes(Attributes attributes) {
        for (int index = 0; index < attributes.getLength(); index++) {
            String localName = attributes.getLocalName(index);
            String namespace = attributes.getURI(index).isEmpty() && UNQUALIFIED_NAMES.contains(localName)
                    ? Vocabulary.RDF_NAMESPACE
                    : attributes.getURI(index);
            if (namespace.equals(Vocabulary.RDF_NAMESPACE) && Vocabulary.RDF_XML_SYNTAX_NAMES.contains(localName)) {
                syntaxValuesByName.put(localName, attributes.getValue(index));
            } else if (!attributes.getQName(index).regionMatches(true, 0, "xml", 0, "xml".length())) {
                properties.add(new Property(namespace, localName, attributes.getValue(index)));
            }
        }
    }

    /** Returns the value of the syntax attribute with {@code localName}, which then counts as used. */
    @Nullable
    String takeValue(String localName) {
        return syntaxValuesByName.remove(localName);
    }

    /** Returns the local name of a syntax attribute that was not taken, or null. */
    @Nullable
    String findUnusedName() {
        return syntaxValuesByName.keySet().stream().sorted().findFirst().orElse(null);
    }
}
