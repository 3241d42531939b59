package io.kestrel.log.backup;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PrivateFolder;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run that adds to a backup. A file is written under a draft name, synced, read back and renamed, and only then does
 * the manifest name it. So a run that dies anywhere harms nothing, and the next one carries on from there.
 */
public final class BackupWriter implements AutoCloseable {
    private static final Set<String> BEFORE_THE_MANIFEST = Set.of("lock", "manifest.new", "lost+found");

    private record Draft(FileChannel file, DataOutputStream out) {}

    private final Path folder;
    private final long fileBytes;
    private final FileChannel lock;
    private BackupManifest manifest;
    private ChainHead head;
    private @Nullable Draft draft;

    private BackupWriter(Path folder, long fileBytes, FileChannel lock, BackupManifest manifest) {
        this.folder = folder;
        this.fileBytes = fileBytes;
        this.lock = lock;
        this.manifest = manifest;
        this.head = manifest.saved();
    }

    /** @param fileBytes a file ends with the batch that takes it to this size */
    public static BackupWriter open(Path folder, UUID history, long fileBytes) throws IOException {
        PrivateFolder.prepare(folder.toAbsolutePath(), "lock");
        if (BackupManifest.readFrom(folder).isEmpty()) requireEmpty(folder);
        FileChannel lock =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(lock))
                throw new BackupException("Another backup is writing to " + folder + ". Wait for it to end.");
            BackupManifest manifest = BackupManifest.readFrom(folder)
                    .orElseGet(() -> new BackupManifest(history, ChainHead.EMPTY, -1, true));
            if (!manifest.history().equals(history)) {
                throw new BackupException(
                        "%s is a backup of history %s, but this cluster's is %s. Nothing was changed. Choose another folder."
                                .formatted(folder, manifest.history(), history));
            }
            return new BackupWriter(folder, fileBytes, lock, manifest);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** The end of what has been added, saved or not. */
    public ChainHead head() {
        return head;
    }

    /** For when the cluster has nothing more to give: it must then end in the very batch that the backup ends with. */
    public void requireEndsWith(String clusterHash) {
        if (!head.hash().toString().equals(clusterHash)) throw diverged();
    }

    public void add(Batch batch) throws IOException {
        if (!head.accepts(batch)) throw diverged();
        Draft open = draft == null ? beginFile() : draft;
        open.out().writeInt(batch.bytes().length);
        open.out().write(batch.bytes());
        head = batch.head();
        if (open.out().size() >= fileBytes) saveFile(open);
    }

    public void finish() throws IOException {
        if (draft != null) saveFile(draft);
        save(manifest.saved(), manifest.saved().position(), false);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            if (draft != null) draft.file().close();
        }
    }

    private Draft beginFile() throws IOException {
        if (!manifest.running() || manifest.finishedAt() < 0) save(head, manifest.finishedAt(), true);
        FileChannel file = FileChannel.open(
                draftPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING);
        draft = new Draft(
                file, new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), 1 << 20)));
        return draft;
    }

    private void saveFile(Draft open) throws IOException {
        draft = null;
        try (FileChannel file = open.file()) {
            open.out().flush();
            file.force(true);
        }
        ChainHead readBack = BatchFile.read(draftPath(), manifest.saved(), _ -> false, _ -> {});
        if (!readBack.equals(head))
            throw new BackupException(draftPath() + " does not hold what was written to it. Check that disk.");
        Files.move(
                draftPath(),
                fileAfter(manifest.saved()),
                StandardCopyOption.ATOMIC_MOVE,
                StandardCopyOption.REPLACE_EXISTING);
        Disk.syncDirectory(folder);
        save(head, manifest.finishedAt(), true);
    }

    /** A file that is there already and continues {@code before} was left by a run that died, and is replaced. */
    private Path fileAfter(ChainHead before) {
        Path usual = BatchFile.toRead(folder, before);
        try {
            if (Files.exists(usual)) BatchFile.read(usual, before, _ -> true, _ -> {});
            return usual;
        } catch (BackupException beginsEarlier) {
            return BatchFile.laterAtSamePosition(folder, before);
        }
    }

    private void save(ChainHead saved, long finishedAt, boolean running) {
        UUID history = manifest.history();
        ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES + ChainHead.BYTES + 1)
                .putLong(history.getMostSignificantBits())
                .putLong(history.getLeastSignificantBits());
        saved.writeTo(out).putLong(finishedAt).put((byte) (running ? 1 : 0));
        BackupManifest.file(folder).write(out.array());
        manifest = new BackupManifest(history, saved, finishedAt, running);
    }

    private Path draftPath() {
        return folder.resolve("draft");
    }

    private BackupException diverged() {
        return new BackupException(
                ("The cluster's events are not those in %s, which reaches position %d. The cluster may have gone on after losing data. "
                                + "Keep this folder, and choose another for new backups.")
                        .formatted(folder, head.position()));
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void requireEmpty(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            if (entries.allMatch(
                    entry -> BEFORE_THE_MANIFEST.contains(entry.getFileName().toString()))) return;
        }
        throw new BackupException(
                folder + " is neither empty nor a backup. Nothing was changed. Choose another folder.");
    }
}
