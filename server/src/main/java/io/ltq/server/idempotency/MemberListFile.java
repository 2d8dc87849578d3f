package io.ltq.server.idempotency;

import com.fasterxml.jackson.core.type.TypeReference;
import io.ltq.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lists of the nodes that may have bindings, for which a restarted registrar waits. Methods block and never fail. */
final class MemberListFile {
    private static final Logger LOG = LoggerFactory.getLogger(MemberListFile.class);

    private final Path file;

    MemberListFile(Path directory) {
        file = directory.resolve("members.json");
    }

    List<Rendezvous> readIdLists() {
        try {
            return Json.MAPPER.readValue(file.toFile(), new TypeReference<>() {});
        } catch (IOException missingOrTorn) {
            return List.of();
        }
    }

    void writeIdLists(List<Rendezvous> idLists) {
        try {
            Path pendingFile = Files.write(file.resolveSibling("members.pending"), Json.encodeValue(idLists));
            BindingJournal.syncFile(pendingFile);
            Files.move(pendingFile, file, StandardCopyOption.ATOMIC_MOVE);
            BindingJournal.syncFile(file.resolveSibling("."));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }
}
