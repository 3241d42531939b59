package io.kestrel.consensus.folder;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a folder is being filled by an import. It is a sub-folder, made before anything else, and it goes when a cluster
 * is founded. Whether the import has finished is for the {@link RestoreMark} to say.
 *
 * <p>It also tells a copy of the folder from the original. Voters that started from copies of one index would share its
 * faults, and would vouch for each other with one and the same digest. So no node starts on a copy until that has been
 * checked against its own log.
 */
public final class ImportMark {
    private static final int FORMAT_VERSION = 1;

    private final Path dataFolder;
    private final Path directory;

    /** An empty file that never changes. A copy of it has another inode number or time of birth. */
    private final Path anchor;

    /** Describes the anchor as it was where the index was made or checked. */
    private final CheckedFile checked;

    /** Names the end of the log, if the last run showed that the source has no more. */
    private final CheckedFile ended;

    public ImportMark(Path dataFolder) {
        this.dataFolder = dataFolder;
        directory = dataFolder.resolve("import");
        anchor = directory.resolve("anchor");
        checked = new CheckedFile(directory.resolve("checked"), FORMAT_VERSION);
        ended = new CheckedFile(directory.resolve("ended"), FORMAT_VERSION);
    }

    /** The import may keep files of its own here. */
    public Path directory() {
        return directory;
    }

    public boolean exists() {
        return Files.isDirectory(directory);
    }

    /** Whether the log and the index were written in this very folder, or have been checked in it. */
    public boolean isChecked() {
        try {
            return Arrays.equals(checked.readIfShaped(_ -> true).orElse(null), describeAnchor());
        } catch (DamagedFileException | NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + anchor, e);
        }
    }

    public void setChecked() throws IOException {
        Disk.createDirectory(directory);
        if (!Files.exists(anchor)) {
            try (var file = Disk.openForWriting(anchor)) {
                file.force(true);
            }
        }
        checked.write(describeAnchor());
    }

    /** Null unless the source is known to end with that batch. */
    public @Nullable ChainHead provenEnd() {
        try {
            return ended.readIfShaped(bytes -> bytes.length == ChainHead.BYTES)
                    .map(bytes -> ChainHead.readFrom(ByteBuffer.wrap(bytes)))
                    .orElse(null);
        } catch (DamagedFileException _) {
            return null;
        }
    }

    public void setProvenEnd(@Nullable ChainHead end) {
        ended.write(
                end == null
                        ? new byte[0]
                        : end.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array());
    }

    /** For a founding. A pipe that breaks between two lines looks like one that ends, and rules may never have been in it. */
    public void requireProvenEnd(String node, ChainHead head) {
        if (!exists() || head.equals(provenEnd())) return;
        throw InvalidRequestException.malformed(
                "cluster",
                ("nothing shows that the import of %s, with %d events, has all of its source. Stop that node. Count the events in the "
                                + "source, and run its last import again with --expect COUNT and one of --rules FILE, --keep-rules and --no-rules.")
                        .formatted(node, head.position()));
    }

    /** Before the folder's log and index are replaced. The mark itself stays. */
    public void forgetContents() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) Files.delete(file);
        }
        Disk.syncDirectory(directory);
    }

    /** For a folder with no history. Only reads. */
    public void requireStartable() {
        if (!exists()) return;
        if (!new RestoreMark(dataFolder).isFinished()) {
            throw new StartupException(
                    "The import into %s did not finish, or the folder is an incomplete copy. Run 'kestrel import' again, or copy it again."
                            .formatted(dataFolder));
        }
        if (!isChecked()) {
            throw new StartupException(
                    "%s is a copy of an imported folder, and has not been checked. Run 'kestrel import --check --data %s'."
                            .formatted(dataFolder, dataFolder));
        }
    }

    public void remove() {
        if (!exists()) return;
        try {
            Disk.deleteTree(directory);
            Disk.syncDirectory(dataFolder);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + directory, e);
        }
    }

    /** The device is left out, because its number can change when the machine boots. */
    private byte[] describeAnchor() throws IOException {
        boolean hasInodes = anchor.getFileSystem().supportedFileAttributeViews().contains("unix");
        Object inode = hasInodes ? Files.getAttribute(anchor, "unix:ino") : "";
        return (inode + " "
                        + Files.readAttributes(anchor, BasicFileAttributes.class)
                                .creationTime())
                .getBytes(StandardCharsets.UTF_8);
    }
}
