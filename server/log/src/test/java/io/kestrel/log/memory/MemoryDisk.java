package io.kestrel.log.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that fails in the ways real ones do, each drawn from a seed. One thread uses it. */
public final class MemoryDisk {
    /** The process has died in the middle of a file operation. */
    public static final class Crash extends RuntimeException {
        private static final long serialVersionUID = 1;

        Crash() {
            super(null, null, false, false);
        }
    }

    private record NameChange(String folder, Consumer<Map<String, MemoryFile>> change) {}

    final Set<String> folders = new HashSet<>(List.of("/"));
    private final RandomGenerator random;
    private final MemoryProvider provider = new MemoryProvider(this);
    private final NavigableMap<String, MemoryFile> names = new TreeMap<>();
    private final Map<String, MemoryFile> storedNames = new TreeMap<>();
    private final List<NameChange> unsyncedNames = new ArrayList<>();

    private long stepsToCrash = Long.MAX_VALUE;
    private boolean nextSyncFails;
    private boolean nextWriteFails;
    private boolean nextWriteFindsNoSpace;
    private boolean ignoresSyncs;
    private volatile boolean full;
    private Runnable afterSync = () -> {};
    private long bytesRead;
    private int openFiles;

    public MemoryDisk(RandomGenerator random) {
        this.random = random;
    }

    public Path path(String name) {
        return provider.wrap(Path.of(name));
    }

    public void crashAfter(long changes) {
        stepsToCrash = changes;
    }

    /** For what another thread, or the disk itself, does just after a file has been synced. */
    public void afterSync(Runnable action) {
        afterSync = action;
    }

    public void failNextSync() {
        nextSyncFails = true;
    }

    public void failNextWrite() {
        nextWriteFails = true;
    }

    public void runOutOfSpaceOnce() {
        nextWriteFindsNoSpace = true;
    }

    /** Calls off {@link #runOutOfSpaceOnce}. */
    public void findSpace() {
        nextWriteFindsNoSpace = false;
    }

    public void setFull(boolean isFull) {
        full = isFull;
    }

    /** A disk that lies, to show that the checks notice. */
    public void ignoreSyncs() {
        ignoresSyncs = true;
    }

    /** Calls off the faults that were still to come. The page cache stays, as when only a process is killed. */
    public void calm() {
        stepsToCrash = Long.MAX_VALUE;
        nextSyncFails = false;
        nextWriteFindsNoSpace = false;
    }

    public void losePower() {
        for (NameChange name : unsyncedNames) {
            if (random.nextBoolean()) name.change().accept(storedNames);
        }
        unsyncedNames.clear();
        names.clear();
        names.putAll(storedNames);
        names.values().forEach(file -> file.losePower(random));
    }

    /** Changes a file behind the back of whoever uses it; null deletes it. */
    public void tamper(Path file, Function<byte[], byte @Nullable []> change) {
        MemoryFile target = Objects.requireNonNull(names.get(file.toString()));
        byte[] changed = change.apply(target.cached.clone());
        if (changed != null) target.replace(changed);
        else changeNames(file.toString(), all -> all.remove(file.toString()));
        if (changed == null) syncFolder(folderOf(file.toString()));
    }

    /** Its 4 KiB can no longer be read, until they are all written at once. */
    public void spoilSectorAt(Path file, int offset) {
        Objects.requireNonNull(names.get(file.toString())).spoilPageAt(offset);
    }

    public boolean hasBadSectors(Path file) {
        return Objects.requireNonNull(names.get(file.toString())).hasBadPages();
    }

    /** As when it was only a cable. */
    public void mendSectors() {
        names.values().forEach(MemoryFile::mendPages);
    }

    public List<Path> filesIn(Path folder) {
        return names.keySet().stream()
                .filter(name -> folderOf(name).equals(folder.toString()))
                .map(this::path)
                .toList();
    }

    public long bytesRead() {
        return bytesRead;
    }

    public int openFiles() {
        return openFiles;
    }

    void countRead(int bytes) {
        bytesRead += bytes;
    }

    void countOpen(int change) {
        openFiles += change;
    }

    boolean isFull() {
        return full;
    }

    boolean exists(String name) {
        return names.containsKey(name) || folders.contains(name);
    }

    MemoryFile open(String name, boolean create) throws IOException {
        MemoryFile existing = names.get(name);
        if (existing != null) return existing;
        if (!create) throw new NoSuchFileException(name);
        step();
        if (full) throw noSpace();
        var file = new MemoryFile();
        changeNames(name, all -> all.put(name, file));
        return file;
    }

    void delete(String name) throws IOException {
        open(name, false);
        step();
        changeNames(name, all -> all.remove(name));
    }

    void move(String from, String to) throws IOException {
        MemoryFile file = open(from, false);
        step();
        changeNames(to, all -> {
            all.remove(from);
            all.put(to, file);
        });
    }

    int write(MemoryFile file, int offset, ByteBuffer source) throws IOException {
        step();
        if (full) throw noSpace();
        if (nextWriteFails) {
            nextWriteFails = false;
            throw new IOException("Input/output error");
        }
        int length = (random.nextInt(10) == 0 && !file.hasBadPages()) || nextWriteFindsNoSpace
                ? 1 + random.nextInt(source.remaining())
                : source.remaining();
        file.beforeWrite(offset, length);
        file.write(offset, source, length);
        if (!nextWriteFindsNoSpace) return length;
        nextWriteFindsNoSpace = false;
        throw noSpace();
    }

    void sync(MemoryFile file) throws IOException {
        step();
        if (nextSyncFails) {
            nextSyncFails = false;
            file.failSync();
            throw new IOException("Input/output error");
        }
        if (!ignoresSyncs) file.sync();
        afterSync.run();
    }

    void syncFolder(String folder) {
        for (NameChange name : unsyncedNames) {
            if (name.folder().equals(folder)) name.change().accept(storedNames);
        }
        unsyncedNames.removeIf(name -> name.folder().equals(folder));
    }

    void step() {
        if (--stepsToCrash < 0) throw new Crash();
    }

    static String folderOf(String name) {
        return name.substring(0, name.lastIndexOf('/'));
    }

    private void changeNames(String name, Consumer<Map<String, MemoryFile>> change) {
        change.accept(names);
        unsyncedNames.add(new NameChange(folderOf(name), change));
    }

    private static IOException noSpace() {
        return new IOException("No space left on device");
    }
}
