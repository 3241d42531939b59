package io.kestrel.node.archive;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the old cluster's archive as replaced, and by whom, once a promoted or restored cluster has a leader. The command itself
 * cannot, since the other founders are filled from the same archive. So it leaves a file that names the place, and that goes when the mark
 * is made.
 */
public final class ReplacedArchive implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacedArchive.class);
    private static final String FILE = "promoted-archive";
    private static final int FORMAT_VERSION = 1;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
    private static final Duration BETWEEN_TRIES = Duration.ofMinutes(1);

    private final Path folder;
    private final Consensus consensus;
    private final Loop loop;
    private boolean hasWarned;

    public ReplacedArchive(NodeConfig config, Consensus consensus) {
        this.consensus = consensus;
        folder = config.folder();
        loop = new Loop("replaced-archive", this::turn, config.onFatal());
    }

    public static void remember(Path folder, ArchiveLocation place, UUID history) {
        fileIn(folder).write((history + " " + place.inFull()).getBytes(StandardCharsets.UTF_8));
    }

    public static void forget(Path folder) throws IOException {
        Files.deleteIfExists(folder.resolve(FILE));
    }

    public void start() {
        if (Files.exists(folder.resolve(FILE))) loop.start();
    }

    private long turn() {
        if (consensus.leader() == null || !(consensus.history() instanceof UUID own)) return BETWEEN_LOOKS.toNanos();
        try {
            if (fileIn(folder).read().orElse(null) instanceof byte[] note)
                mark(new String(note, StandardCharsets.UTF_8), own);
            forget(folder);
            return Loop.UNTIL_SIGNALLED;
        } catch (IOException | RuntimeException failure) {
            if (!hasWarned)
                LOG.warn(
                        "The old archive cannot be marked as replaced: {} Move the folders of the old cluster's nodes away, so that none serves or is promoted, and never restore that archive again.",
                        ArchiveException.explain(failure));
            hasWarned = true;
            return BETWEEN_TRIES.toNanos();
        }
    }

    private static void mark(String note, UUID own) throws IOException {
        int space = note.indexOf(' ');
        try (ObjectStore store =
                ArchiveLocation.parse(note.substring(space + 1)).open()) {
            Archive archive = Archive.open(store, Duration.ZERO);
            // The place may have been emptied, and given to the new cluster.
            if (archive.history().equals(UUID.fromString(note.substring(0, space)))) archive.markSucceededBy(own);
        }
    }

    private static CheckedFile fileIn(Path folder) {
        return new CheckedFile(folder.resolve(FILE), FORMAT_VERSION);
    }

    @Override
    public void close() {
        loop.closeWithin(Archiver.TIME_TO_STOP);
    }
}
