package io.kestrel.archive;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The index checkpoints of an archive. They only save time: whoever uses one checks all of it against the log, and takes an
 * older one, or none, if it fails. So two writers need no lock here either.
 */
public final class ArchivedIndexes {
    private static final int MOST_LIST_BYTES = 64 << 20;

    private final ArchiveObjects root;
    private final ArchiveObjects checkpoints;

    ArchivedIndexes(ArchiveObjects root) {
        this.root = root;
        checkpoints = root.under("checkpoints/");
    }

    /** Oldest first. */
    public List<ArchivedIndex> list() throws IOException {
        return checkpoints.list(ArchivedIndex::parse);
    }

    public List<ArchivedIndex.File> filesOf(ArchivedIndex checkpoint) throws IOException {
        return new String(checkpoints.open(checkpoint.name()).read(0, MOST_LIST_BYTES), StandardCharsets.UTF_8)
                .lines()
                .map(name -> Objects.requireNonNull(ArchivedIndex.File.parse(name), name))
                .toList();
    }

    public ByteSource open(String node, ArchivedIndex.File file) throws IOException {
        return filesFrom(node).open(file.objectName());
    }

    /** Fills a new folder with the checkpoint's files, and syncs them. */
    public void download(ArchivedIndex checkpoint, Path folder) throws IOException {
        Disk.createDirectory(folder);
        for (ArchivedIndex.File file : filesOf(checkpoint)) {
            try (var target = Disk.openForWriting(folder.resolve(file.name()))) {
                stream(checkpoint, file).transferTo(Channels.newOutputStream(target));
                target.force(false);
            }
        }
        Disk.syncDirectory(folder);
    }

    /**
     * Reads every file of the newest checkpoint, if there is one.
     *
     * @throws ArchiveException if one is not as it was stored
     */
    public void checkNewest() throws IOException {
        List<ArchivedIndex> all = list();
        if (all.isEmpty()) return;
        ArchivedIndex newest = all.getLast();
        String name = newest.name();
        try {
            for (ArchivedIndex.File file : filesOf(newest)) {
                name = file.objectName();
                stream(newest, file).transferTo(OutputStream.nullOutputStream());
            }
        } catch (NoSuchFileException | DamagedBlockException e) {
            if (!list().contains(newest)) return;
            throw new ArchiveException(
                    ("The events are sound, but the index's file %s is missing or damaged, so a restore would index more of them. "
                                    + "Delete it, and the next checkpoint stores it again.")
                            .formatted(name));
        }
    }

    private InputStream stream(ArchivedIndex checkpoint, ArchivedIndex.File file) throws IOException {
        return Prefetcher.stream(open(checkpoint.node(), file), file.bytes());
    }

    /** What that voter has uploaded, whether a checkpoint names it yet or not. */
    public Set<ArchivedIndex.File> storedFrom(String node) throws IOException {
        return new HashSet<>(filesFrom(node).list(ArchivedIndex.File::parse));
    }

    public void put(String node, ArchivedIndex.File file, ByteSource content) throws IOException {
        filesFrom(node).put(file.objectName(), content, file.bytes());
    }

    /** Makes a checkpoint of files that have been stored. */
    public void publish(ArchivedIndex checkpoint, List<ArchivedIndex.File> files) throws IOException {
        byte[] list = files.stream()
                .map(ArchivedIndex.File::objectName)
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8);
        checkpoints.put(checkpoint.name(), ByteSource.of(list), list.length);
    }

    /**
     * Deletes the checkpoints that are not worth their space, and the files that only they had. Of files that no checkpoint has
     * named yet it deletes only this node's, since another may be half way through an upload. That upload may also count on the
     * files of its node's newest checkpoint, so those are left to that node.
     */
    public void thinOut(String thisNode) throws IOException {
        List<ArchivedIndex> all = list();
        List<ArchivedIndex> kept = worthKeeping(all);
        for (ArchivedIndex dropped : all) {
            if (kept.contains(dropped)) continue;
            Set<ArchivedIndex.File> files = readableFilesOf(dropped);
            checkpoints.delete(dropped.name());
            if (!dropped.node().equals(thisNode) && !isNewestOfItsNode(dropped, all))
                deleteUnused(dropped.node(), files, stillNeeded(all, kept, dropped));
        }
        deleteUnused(thisNode, storedFrom(thisNode), kept);
    }

    /**
     * Keeps the two newest, and then ever fewer: a restore that goes back by so many events indexes at most about as many. So
     * their number grows with the logarithm of the log.
     */
    static List<ArchivedIndex> worthKeeping(List<ArchivedIndex> oldestFirst) {
        List<ArchivedIndex> kept = new ArrayList<>(oldestFirst);
        for (int i = kept.size() - 3; i >= 0; i--) {
            long older = i == 0 ? 0 : kept.get(i - 1).end().position();
            long newer = kept.get(i + 1).end().position();
            if (newer - older <= kept.getLast().end().position() - newer) kept.remove(i);
        }
        return kept;
    }

    private static boolean isNewestOfItsNode(ArchivedIndex checkpoint, List<ArchivedIndex> oldestFirst) {
        return oldestFirst.subList(oldestFirst.indexOf(checkpoint) + 1, oldestFirst.size()).stream()
                .noneMatch(later -> later.node().equals(checkpoint.node()));
    }

    /** Those that are kept, and those that are newer and have not been deleted yet. */
    private static List<ArchivedIndex> stillNeeded(
            List<ArchivedIndex> oldestFirst, List<ArchivedIndex> kept, ArchivedIndex dropped) {
        List<ArchivedIndex> needed = new ArrayList<>(kept);
        needed.addAll(oldestFirst.subList(oldestFirst.indexOf(dropped) + 1, oldestFirst.size()));
        return needed;
    }

    private void deleteUnused(String node, Set<ArchivedIndex.File> files, List<ArchivedIndex> kept) throws IOException {
        for (ArchivedIndex checkpoint : kept) {
            if (checkpoint.node().equals(node)) files.removeAll(readableFilesOf(checkpoint));
        }
        for (ArchivedIndex.File file : files) filesFrom(node).delete(file.objectName());
    }

    private Set<ArchivedIndex.File> readableFilesOf(ArchivedIndex checkpoint) throws IOException {
        try {
            return new HashSet<>(filesOf(checkpoint));
        } catch (NoSuchFileException | DamagedBlockException ofNoUse) {
            return new HashSet<>();
        }
    }

    private ArchiveObjects filesFrom(String node) {
        return root.under("files-of-" + node + "/");
    }
}
