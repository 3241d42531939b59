package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What lets the audit of an index in use outlast a restart: its {@link AuditPlace}, and hard links to the tables that it began with.
 * Those take the room that a snapshot's tables would. It is closed before the index is, so it never touches a later index's folder.
 */
public final class BackgroundAuditFiles implements AutoCloseable {
    private static final String NAME = "audited";

    private final IndexStore database;
    private final Consumer<UncheckedIOException> onFailedWrite;
    private @Nullable AuditPlace place;
    private @Nullable RocksStore pinned;
    private boolean closed;

    public BackgroundAuditFiles(IndexStore database, Consumer<UncheckedIOException> onFailedWrite) {
        this.database = database;
        this.onFailedWrite = onFailedWrite;
    }

    /** No bytes if there is none. */
    public synchronized byte[] savedPlace() {
        return place().read();
    }

    public synchronized void savePlace(byte[] reached) {
        writing(() -> place().write(reached));
    }

    private AuditPlace place() {
        if (closed) throw new IndexClosedException();
        if (place == null) place = new AuditPlace(database.folder(), AuditPlace.Kind.BACKGROUND);
        return place;
    }

    /** Keeps the present tables, in place of any earlier ones. Null if it cannot. */
    public synchronized @Nullable IndexStore pin() {
        unpin();
        writing(() -> database.checkpointTo(folder()));
        return pinnedEarlier();
    }

    /** Null if there are none that can be opened. */
    public synchronized @Nullable IndexStore pinnedEarlier() {
        if (closed) throw new IndexClosedException();
        try {
            if (pinned == null && Files.exists(folder().resolve("CURRENT")) && RocksManifest.canBeOpened(folder()))
                pinned = RocksStore.forScans(folder());
        } catch (DamagedIndexException | UncheckedIOException _) {
            // That says nothing against the index itself.
        }
        if (pinned == null) unpin();
        return pinned;
    }

    public synchronized void unpin() {
        if (closed) return;
        closePinned();
        writing(() -> {
            try {
                Disk.deleteTree(folder());
                // RocksDB's draft.
                Disk.deleteTree(database.folder().resolve(NAME + ".tmp"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** An audit can do without these files. */
    private void writing(Runnable change) {
        if (closed) throw new IndexClosedException();
        try {
            change.run();
        } catch (UncheckedIOException e) {
            onFailedWrite.accept(e);
        }
    }

    private Path folder() {
        return database.folder().resolve(NAME);
    }

    private void closePinned() {
        if (pinned != null) pinned.close();
        pinned = null;
    }

    @Override
    public synchronized void close() {
        closed = true;
        closePinned();
    }
}
