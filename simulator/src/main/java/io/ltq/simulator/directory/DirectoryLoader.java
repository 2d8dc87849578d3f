package io.ltq.simulator.directory;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a directory tree into memory, with a generated container for each directory. Skips symbolic links and hidden files. */
final class DirectoryLoader {
    private static final Map<String, String> RDF_TYPES_BY_EXTENSION = Map.of(
            "ttl", "text/turtle",
            "nt", "application/n-triples",
            "nq", "application/n-quads",
            "trig", "application/trig",
            "jsonld", "application/ld+json",
            "rdf", "application/rdf+xml");

    private final DirectorySettings settings;
    private final String origin;
    private final Map<String, Resource> resourcesByPath = new TreeMap<>();

    /** A document or container. Its path is not percent-encoded. */
    record Resource(String path, String contentType, byte[] body) {}

    private DirectoryLoader(DirectorySettings settings, String origin) {
        this.settings = settings;
        this.origin = origin;
    }

    /** Returns the resources sorted by path. */
    static List<Resource> loadResources(DirectorySettings settings, String origin) throws IOException {
        if (!Files.isDirectory(settings.directory())) {
            throw new IOException(settings.directory() + " is not a directory");
        }
        DirectoryLoader loader = new DirectoryLoader(settings, origin);
        loader.loadContainer(settings.directory(), "/");
        return List.copyOf(loader.resourcesByPath.values());
    }

    static String encodePath(String path) {
        try {
            return new URI(null, null, path, null).toASCIIString();
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("cannot encode the path " + path, e);
        }
    }

    private Resource loadContainer(Path directory, String path) throws IOException {
        StringBuilder turtle = new StringBuilder("@prefix ldp: <http://www.w3.org/ns/ldp#>.\n");
        turtle.append("<> a ldp:Container, ldp:BasicContainer");
        for (Path child : listChildren(directory)) {
            Resource member = Files.isDirectory(child)
                    ? loadContainer(child, path + child.getFileName() + "/")
                    : loadFile(child, path);
            turtle.append(";\n  ldp:contains <")
                    .append(encodePath(member.path()))
                    .append('>');
        }
        return addResource(new Resource(
                path, "text/turtle", turtle.append(".\n").toString().getBytes(StandardCharsets.UTF_8)));
    }

    /** As in Community Solid Server's file storage, a file {@code name$.ext} has the URL {@code name}. */
    private Resource loadFile(Path file, String containerPath) throws IOException {
        String name = file.getFileName().toString();
        int dotIndex = name.lastIndexOf('.');
        String rdfType = dotIndex < 0
                ? null
                : RDF_TYPES_BY_EXTENSION.get(name.substring(dotIndex + 1).toLowerCase(Locale.ROOT));
        byte[] body = Files.readAllBytes(file);
        if (rdfType == null) {
            String contentType = Objects.requireNonNullElse(
                    URLConnection.guessContentTypeFromName(name), "application/octet-stream");
            return addResource(new Resource(containerPath + name, contentType, body));
        }
        String stem = name.substring(0, dotIndex);
        if (stem.endsWith("$")) {
            name = stem.substring(0, stem.length() - 1);
        } else if (settings.stripsExtensions()) {
            name = stem;
        }
        return addResource(new Resource(containerPath + name, rdfType, replaceBaseIri(body)));
    }

    /** ISO 8859-1 maps bytes to characters one to one, so all other bytes stay as they are. */
    private byte[] replaceBaseIri(byte[] body) {
        if (settings.baseIri() == null) {
            return body;
        }
        byte[] baseIriBytes = settings.baseIri().getBytes(StandardCharsets.UTF_8);
        return new String(body, StandardCharsets.ISO_8859_1)
                .replace(new String(baseIriBytes, StandardCharsets.ISO_8859_1), origin + "/")
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    private Resource addResource(Resource resource) throws IOException {
        if (resourcesByPath.putIfAbsent(resource.path(), resource) != null) {
            throw new IOException("two files in " + settings.directory() + " have the URL path " + resource.path());
        }
        return resource;
    }

    private static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.filter(child -> !child.getFileName().toString().startsWith("."))
                    .filter(child -> Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)
                            || Files.isRegularFile(child, LinkOption.NOFOLLOW_LINKS))
                    .sorted()
                    .toList();
        }
    }
}
