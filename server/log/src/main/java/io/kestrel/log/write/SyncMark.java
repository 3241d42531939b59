package io.kestrel.log.write;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound on how far the log has been synced, kept outside the segments. It tells damage to the last write from
 * a torn one, shows when the last segment was cut short or deleted, and names the last entry if that cannot be read.
 *
 * <p>It has three slots, a sector apart. The first is raised after every write but not synced, which costs almost
 * nothing and outlives the process. The other two take turns to be synced, so that one of them outlives a power
 * loss: after every write of a voter, and otherwise a few times a second. Each also has the last {@link KnownCommit}.
 */
public final class SyncMark implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMark.class);
    private static final String FILE = "synced";
    private static final int SLOT_SPACING = 512;
    private static final int LAZY_SLOT = 0;

    /**
     * @param entry null if an earlier release wrote the mark
     * @param exact whether it is certain that no later entry was acknowledged
     * @param binding whether that is so even if the disk has lost what was not synced
     */
    public record Reading(long index, @Nullable Fingerprint entry, boolean exact, boolean binding) {}

    private final FileChannel file;
    private final long boot;
    private volatile @Nullable Fingerprint raised;
    private volatile boolean binding;
    private volatile KnownCommit commit;
    private @Nullable MarkSlot settled;
    private int nextSlot;
    private boolean syncFailed;

    public SyncMark(Path directory) throws IOException {
        setAsideIfUnreadable(directory);
        boot = MarkSlot.bootOf(directory);
        file = Disk.openForWriting(directory.resolve(FILE));
        MarkSlot first = readSlot(file, 1);
        MarkSlot second = readSlot(file, 2);
        commit = Stream.of(readSlot(file, LAZY_SLOT), first, second)
                .filter(Objects::nonNull)
                .map(MarkSlot::commit)
                .max(Comparator.comparingLong(KnownCommit::index))
                .orElse(KnownCommit.NONE);
        nextSlot = indexIn(first) <= indexIn(second) ? 1 : 2;
        binding = Stream.of(first, second)
                .anyMatch(slot ->
                        slot != null && slot.index() == Math.max(indexIn(first), indexIn(second)) && slot.isBinding());
    }

    /** Null if it is missing or damaged. */
    public static @Nullable Reading read(Path directory) throws IOException {
        long boot = MarkSlot.bootOf(directory);
        try (var file = FileChannel.open(directory.resolve(FILE))) {
            // A mark is synced as soon as it is begun. These are the bytes of the file "format", which would pass for a
            // slot.
            if (file.size() <= MarkSlot.REST_AT) return null;
            return Stream.of(readSlot(file, LAZY_SLOT), readSlot(file, 1), readSlot(file, 2))
                    .filter(Objects::nonNull)
                    .map(slot -> new Reading(slot.index(), slot.entry(), slot.isExactIn(boot), slot.isBinding()))
                    .max(Comparator.comparingLong(Reading::index)
                            .thenComparing(Reading::binding)
                            .thenComparing(Reading::exact)
                            .thenComparing(reading -> reading.entry() != null))
                    .orElse(null);
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return null;
            throw e;
        }
    }

    /** A slot cannot be written into a bad sector, and a new file leaves that behind. */
    private static void setAsideIfUnreadable(Path directory) throws IOException {
        Path path = directory.resolve(FILE);
        if (!Files.exists(path)) return;
        try (var file = FileChannel.open(path)) {
            Disk.read(file, 0, new byte[3 * SLOT_SPACING], 0);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            LOG.warn("{} cannot be read, and is now {}. Check this disk.", path, new Quarantine(directory).move(path));
        }
    }

    /** Returns false if the disk is too full. The mark may then pass for exact where it was. */
    public boolean raiseTo(Fingerprint entry) throws IOException {
        raised = entry;
        return writeSlot(LAZY_SLOT, new MarkSlot(entry.index(), entry, boot, commit));
    }

    public KnownCommit commit() {
        return commit;
    }

    /** It goes with the next slot that is written. */
    public void noteCommit(KnownCommit known) {
        commit = known;
    }

    /** Whether the disk may hold a promise that the mark is settled before any later entry is acknowledged. */
    boolean isBinding() {
        return binding;
    }

    /** Makes the mark as it now is survive a power loss. Returns false if the disk is too full for that. */
    public synchronized boolean settle() throws IOException {
        return settle(binding);
    }

    /** The same, and makes or ends that promise. */
    synchronized boolean settle(boolean binds) throws IOException {
        if (syncFailed) throw new IOException("an earlier sync of the mark failed");
        if (!(raised instanceof Fingerprint entry)) return true;
        var slot = new MarkSlot(entry.index(), entry, binds ? MarkSlot.EVERY_BOOT : MarkSlot.NO_BOOT, commit);
        if (slot.equals(settled)) return true;
        // The other slot may make the promise for this very entry.
        boolean endsThePromise = binding && !binds;
        if (!writeAndSync(slot) || (endsThePromise && !writeAndSync(slot))) return false;
        settled = slot;
        binding = binds;
        return true;
    }

    private boolean writeAndSync(MarkSlot slot) throws IOException {
        if (!writeSlot(nextSlot, slot)) return false;
        syncFailed = true;
        Disk.syncOnce(() -> file.force(false));
        syncFailed = false;
        nextSlot = nextSlot == 1 ? 2 : 1;
        return true;
    }

    /** Must be durable before entries are dropped, or their absence would look like a loss. */
    public synchronized void lowerTo(Fingerprint entry) throws IOException {
        Disk.truncate(file, 0);
        Disk.syncOnce(() -> file.force(true));
        settled = null;
        if (commit.index() > entry.index()) commit = KnownCommit.NONE;
        raiseTo(entry);
        settle();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean writeSlot(int number, MarkSlot slot) throws IOException {
        return Disk.unlessFull(() -> Disk.write(file, (long) number * SLOT_SPACING, slot.encode()));
    }

    private static @Nullable MarkSlot readSlot(FileChannel file, int number) throws IOException {
        byte[] bytes = new byte[MarkSlot.BYTES];
        Disk.read(file, (long) number * SLOT_SPACING, bytes, 0);
        return MarkSlot.decode(bytes);
    }

    private static long indexIn(@Nullable MarkSlot slot) {
        return slot == null ? 0 : slot.index();
    }
}
