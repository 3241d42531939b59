package io.kestrel.node.heal;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.MissingParts;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.index.ClosedIndexCheck;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The result of reading a stopped node's whole data folder. Nothing is changed, and no other node is asked, so a log
 * that is intact but not the cluster's passes.
 *
 * @param remedy what to do if there are problems
 */
public record FolderCheck(int segments, Fingerprint last, List<String> problems, List<String> notes, String remedy) {
    private static final List<String> CHECKED_FILES = List.of(
            "identity",
            "vote",
            "vote-copy",
            "checkpoint-a",
            "checkpoint-b",
            "replica",
            "lineage",
            "format",
            "format-copy",
            "restored",
            "restored-copy",
            "restore-id",
            "restore-id-copy",
            "promoted-replica",
            "promoted-rules",
            "pledged-rules",
            "founding-restores",
            "behind-archive",
            "log/owner",
            "log/seals",
            "log/redo",
            "log/start",
            "log/lost");

    /**
     * @param remedy for a folder that is in use
     * @throws StartupException if it is no data folder, or is in use
     */
    public static void requireStopped(Path folder, String remedy) throws IOException {
        if (!Files.isDirectory(folder.resolve("log"))) {
            throw new StartupException(
                    folder + " has no log in it. Give the folder that a node was started on with --data.");
        }
        if (isInUse(folder.resolve("lock")))
            throw new StartupException("A node is running on " + folder + ". " + remedy);
    }

    /** @throws StartupException if it is no data folder, or is in use */
    public static FolderCheck of(Path folder, LongConsumer onBytesRead) throws IOException {
        requireStopped(folder, "Stop it, or check it as it runs with --connect.");
        var index = new ClosedIndexCheck(folder.resolve("index"));
        LogCheck log = LogCheck.of(folder.resolve("log"), ChainHead.EMPTY, onBytesRead, index::add);
        List<String> problems = new ArrayList<>(log.problems());
        for (String name : CHECKED_FILES) {
            Path file = folder.resolve(name);
            if (Files.exists(file) && !CheckedFile.isIntact(Files.readAllBytes(file)))
                problems.add(file + ": its checksum does not match");
        }
        Path sighting = SightingNote.fileIn(folder);
        if (SightingNote.read(sighting) instanceof String noted && !SightingNote.isIntact(noted))
            problems.add(sighting + " is damaged");
        if (!Files.exists(folder.resolve("replica"))) problems.addAll(MissingParts.of(folder, log.last()));
        else if (new RestoreMark(folder).exists()) problems.add(folder + ": its promotion did not finish");
        problems.addAll(index.problems());
        if (index.isAheadOf(log.last().chain()))
            problems.add(folder.resolve("index") + " holds events beyond the end of the log");
        return new FolderCheck(log.segments(), log.last(), List.copyOf(problems), log.notes(), remedyFor(folder));
    }

    /** Until a cluster is founded on a filled folder, no voter can repair it. */
    private static String remedyFor(Path folder) {
        if (!new RestoreMark(folder).exists() || DataFolder.mayHaveHistory(folder))
            return "Start the node with the other voters running, and it repairs itself.";
        return Files.exists(folder.resolve("replica")) || Files.exists(folder.resolve(RestoreMark.PROMOTED_REPLICA))
                ? "Keep this folder, and run 'kestrel promote' on it again."
                : "Move this folder elsewhere, and fill it again.";
    }

    private static boolean isInUse(Path lock) throws IOException {
        if (!Files.exists(lock)) return false;
        try (var file = FileChannel.open(lock)) {
            return file.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (OverlappingFileLockException _) {
            return true;
        }
    }
}
