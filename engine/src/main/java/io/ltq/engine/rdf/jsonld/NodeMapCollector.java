package io.ltq.engine.rdf.jsonld;

import com.apicatalog.jsonld.flattening.NodeMap;
import com.apicatalog.jsonld.json.JsonProvider;
import com.apicatalog.jsonld.json.JsonUtils;
import com.apicatalog.jsonld.lang.BlankNode;
import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups the values of an expanded document by graph, subject and property. Titanium's own builder scans and copies a
 * property's array for each value, which takes quadratic time. This one keeps duplicates, as the other parsers do.
 */
final class NodeMapCollector {
    private final NodeMap nodeMap = new NodeMap();

    /** By graph, subject and property. Unlike a composite key, strings stay fast when their hash codes collide. */
    private final Map<String, Map<String, Map<String, JsonArrayBuilder>>> values = new HashMap<>();

    private NodeMapCollector() {}

    static NodeMap collectNodes(JsonValue expandedDocument) {
        NodeMapCollector collector = new NodeMapCollector();
        collector.addItems(expandedDocument, Keywords.DEFAULT);
        collector.values.forEach((graph, subjects) -> subjects.forEach((subject, properties) -> properties.forEach(
                (property, array) -> collector.nodeMap.set(graph, subject, property, array.build()))));
        return collector.nodeMap;
    }

    /** Adds the node objects in {@code items}, and returns the items with a reference in place of each. */
    private List<JsonObject> addItems(JsonValue items, String graph) {
        List<JsonObject> references = new ArrayList<>();
        for (JsonValue item : JsonUtils.toCollection(items)) {
            if (!(item instanceof JsonObject object)) {
                references.addAll(JsonUtils.isArray(item) ? addItems(item, graph) : List.of());
            } else if (object.containsKey(Keywords.VALUE)) {
                references.add(object);
            } else if (object.containsKey(Keywords.LIST)) {
                JsonArrayBuilder members = JsonProvider.instance().createArrayBuilder();
                addItems(object.get(Keywords.LIST), graph).forEach(members::add);
                references.add(JsonProvider.instance()
                        .createObjectBuilder()
                        .add(Keywords.LIST, members)
                        .build());
            } else if (!object.containsKey(Keywords.ID)) {
                references.add(addNode(object, nodeMap.createIdentifier(), graph));
            } else if (object.get(Keywords.ID) instanceof JsonString id) {
                references.add(addNode(object, relabelBlankNode(id.getString()), graph));
            }
        }
        return references;
    }

    private JsonObject addNode(JsonObject node, String id, String graph) {
        JsonObject reference = JsonProvider.instance()
                .createObjectBuilder()
                .add(Keywords.ID, id)
                .build();
        node.forEach((key, value) -> {
            switch (key) {
                case Keywords.ID, Keywords.INDEX -> {}
                case Keywords.TYPE -> addTypes(graph, id, value);
                case Keywords.GRAPH -> addItems(value, id);
                case Keywords.INCLUDED -> addItems(value, graph);
                case Keywords.REVERSE ->
                    value.asJsonObject()
                            .forEach((property, subjects) -> addItems(subjects, graph)
                                    .forEach(subject ->
                                            addValue(graph, subject.getString(Keywords.ID), property, reference)));
                default -> addItems(value, graph).forEach(object -> addValue(graph, id, key, object));
            }
        });
        return reference;
    }

    private void addTypes(String graph, String subject, JsonValue types) {
        for (JsonValue type : JsonUtils.toCollection(types)) {
            if (type instanceof JsonString name) {
                addValue(
                        graph,
                        subject,
                        Keywords.TYPE,
                        JsonProvider.instance().createValue(relabelBlankNode(name.getString())));
            }
        }
    }

    private void addValue(String graph, String subject, String property, JsonValue value) {
        values.computeIfAbsent(graph, unused -> new HashMap<>())
                .computeIfAbsent(subject, unused -> new HashMap<>())
                .computeIfAbsent(property, unused -> JsonProvider.instance().createArrayBuilder())
                .add(value);
    }

    private String relabelBlankNode(String id) {
        return BlankNode.hasPrefix(id) ? nodeMap.createIdentifier(id) : id;
    }
}
