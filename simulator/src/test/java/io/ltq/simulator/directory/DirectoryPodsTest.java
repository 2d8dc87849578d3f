package io.ltq.simulator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.record.RequestRecorder;
import io.ltq.simulator.record.StallDetector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryPodsTest {
    @TempDir
    Path directory;

    @BeforeEach
    void writeFiles() throws IOException {
        writeFile("pods/alice/profile/card$.ttl", "<#me> <#knows> <http://old.test/pods/bob/card#me>, \"Zoë\".");
        writeFile("pods/alice/my notes.NQ", "");
        writeFile("pods/alice/photo.png", "image");
        writeFile("pods/alice/.hidden", "hidden");
        writeFile("pods/bob/card.jsonld", "{}");
        writeFile("vocabulary.ttl", "");
        Files.createSymbolicLink(directory.resolve("pods/alice/link.ttl"), directory.resolve("vocabulary.ttl"));
    }

    @Test
    void selectsTheMediaTypeByExtension() throws IOException {
        DirectoryPods pods = loadPods(false);
        assertThat(List.of(
                        "/pods/alice/profile/card",
                        "/pods/alice/my%20notes.NQ",
                        "/pods/alice/photo.png",
                        "/pods/bob/card.jsonld"))
                .map(path -> getResponse(pods, path).getContentType())
                .containsExactly("text/turtle", "application/n-quads", "image/png", "application/ld+json");
    }

    @Test
    void containerListsEveryServedMember() throws IOException {
        assertThat(getResponse(loadPods(true), "/pods/alice/").copyBody())
                .asString(UTF_8)
                .contains("</pods/alice/my%20notes>", "</pods/alice/photo.png>", "</pods/alice/profile/>")
                .doesNotContain("hidden", "link");
    }

    @Test
    void replacesTheBaseIriAndKeepsOtherBytes() throws IOException {
        assertThat(getResponse(loadPods(false), "/pods/alice/profile/card").copyBody())
                .asString(UTF_8)
                .isEqualTo("<#me> <#knows> <http://127.0.0.1:11001/pods/bob/card#me>, \"Zoë\".");
    }

    @Test
    void replacesANonAsciiBaseIri() throws IOException {
        writeFile("vocabulary.ttl", "<> a <http://old.test/café/Vocabulary>.");
        assertThat(getResponse(loadPods(false, "http://old.test/café/"), "/vocabulary.ttl")
                        .copyBody())
                .asString(UTF_8)
                .isEqualTo("<> a <http://127.0.0.1:11001/Vocabulary>.");
    }

    @Test
    void assignsPathsToTheirPods() throws IOException {
        DirectoryPods pods = loadPods(false);
        assertThat(List.of(
                        "/vocabulary.ttl", "/pods/missing", "/pods/alice/", "/pods/%61lice/missing", "/pods/bob/%zz"))
                .map(path -> PodContent.getPod(pods.resolvePath(path)))
                .containsExactly(0, 0, 1, 1, 2);
        assertThat(List.of("/pods/alice/.hidden", "/pods/alice/link.ttl", "/pods/../vocabulary.ttl"))
                .map(path -> getResponse(pods, path).getStatus())
                .containsOnly(404);
    }

    @Test
    void countsRequestsForNonexistentPodsAgainstNoPod() throws IOException {
        DirectoryPods pods = loadPods(false);
        RequestRecorder recorder = new RequestRecorder(List.of(), new StallDetector(5_000, 0));
        SocketAddress sender = InetSocketAddress.createUnresolved("node.test", 1);
        for (int index = 0; index < 11; index++) {
            String path = "/pods/nonexistent" + index + "/card";
            assertThat(getResponse(pods, path).getStatus()).isEqualTo(404);
            recorder.recordArrival(pods.resolvePath(path), PodContent.ANONYMOUS, sender, false, 1_000_000 + index);
        }

        assertThat(recorder.createReport().violationCount()).isZero();
    }

    @Test
    void rejectsTwoFilesWithOneUrl() throws IOException {
        writeFile("vocabulary.nt", "");
        assertThatIOException().isThrownBy(() -> loadPods(true)).withMessageEndingWith("have the URL path /vocabulary");
    }

    private void writeFile(String path, String text) throws IOException {
        Files.createDirectories(directory.resolve(path).getParent());
        Files.writeString(directory.resolve(path), text);
    }

    private DirectoryPods loadPods(boolean stripsExtensions) throws IOException {
        return loadPods(stripsExtensions, "http://old.test");
    }

    private DirectoryPods loadPods(boolean stripsExtensions, String baseIri) throws IOException {
        return new DirectoryPods(
                new DirectorySettings(directory, "/pods/*/", stripsExtensions, baseIri, 1),
                OriginLayout.ofPortRange(false, List.of("127.0.0.1"), 11_000, 1));
    }

    private static Response getResponse(DirectoryPods pods, String path) {
        return pods.getResponse(pods.resolvePath(path), PodContent.ANONYMOUS, 0);
    }
}
