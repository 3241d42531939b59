package io.kestrel.index.keys;

import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.keys.Partition.PageFile;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of the index's sub-folder {@code keys}. Each file is a {@link StreamedFile}, and a read of one that is damaged throws
 * {@link StreamedFile.DamagedException}.
 *
 * <pre>
 * manifest    a checkpoint, and the pages that hold all their ranges' keys through it
 * N.page      the bits of one page
 * N.journal   the keys of one flush, with the checkpoints before and after it
 * </pre>
 */
final class FilterFiles {
    private static final Logger LOG = LoggerFactory.getLogger(FilterFiles.class);
    private static final Pattern NUMBERED = Pattern.compile("([0-9]{1,18})\\.(page|journal)(\\.new)?");

    // "KFM1", "KFP1" and "KFJ1". Another hash or layout needs other numbers.
    private static final int MANIFEST = 0x4B464D31;
    private static final int PAGE = 0x4B465031;
    private static final int JOURNAL = 0x4B464A31;

    record Manifest(IndexCheckpoint through, List<SavedPage> pages) {}

    @SuppressWarnings("ArrayRecordComponent")
    record SavedPage(byte[] from, byte[] to, long bytes, long seed, PageFile file) {}

    record Journal(long number, IndexCheckpoint from, IndexCheckpoint to, long bytes) {}

    private final Path index;
    private final Path folder;
    private final CheckedFiles checked;
    private @Nullable FileStore disk;

    FilterFiles(Path index) {
        this(index, CheckedFiles.UNRECORDED);
    }

    FilterFiles(Path index, CheckedFiles checked) {
        this.checked = checked;
        this.index = index;
        this.folder = index.resolve("keys");
    }

    Path manifest() {
        return folder.resolve("manifest");
    }

    Path page(long number) {
        return folder.resolve(number + ".page");
    }

    Path journal(long number) {
        return folder.resolve(number + ".journal");
    }

    boolean isChecked(Path file) {
        return checked.has(file);
    }

    /** Pages, journals and their drafts. */
    NavigableMap<Long, Path> numbered() throws IOException {
        NavigableMap<Long, Path> found = new TreeMap<>();
        if (!Files.isDirectory(folder)) return found;
        try (var files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                Matcher name = NUMBERED.matcher(String.valueOf(file.getFileName()));
                if (name.matches()) found.put(Long.parseLong(name.group(1)), file);
            }
        }
        return found;
    }

    void write(Manifest manifest) throws IOException {
        write(manifest(), MANIFEST, () -> {}, out -> {
            out.putBytes(manifest.through.encode());
            for (SavedPage page : manifest.pages) {
                out.putBytes(page.from);
                out.putBytes(page.to);
                out.room(3 * Long.BYTES + Integer.BYTES)
                        .putLong(page.bytes)
                        .putLong(page.seed)
                        .putLong(page.file.number())
                        .putInt(page.file.checksum());
            }
        });
    }

    Manifest readManifest() throws IOException {
        if (!isChecked(manifest())) throw new StreamedFile.DamagedException();
        List<byte[]> through = new ArrayList<>();
        List<SavedPage> pages = new ArrayList<>();
        StreamedFile.read(manifest(), MANIFEST, in -> {
            through.add(in.nextBytes());
            while (in.hasMore()) {
                byte[] from = in.nextBytes();
                byte[] to = in.nextBytes();
                ByteBuffer rest = in.next(3 * Long.BYTES + Integer.BYTES);
                pages.add(new SavedPage(
                        from, to, rest.getLong(), rest.getLong(), new PageFile(rest.getLong(), rest.getInt())));
            }
        });
        return new Manifest(IndexCheckpoint.decode(through.getFirst()), pages);
    }

    PageFile write(long number, BloomPage page, Runnable rest) throws IOException {
        return new PageFile(number, write(page(number), PAGE, rest, page::writeTo));
    }

    void read(PageFile file, StreamedFile.Content<StreamedFile.Reader> content) throws IOException {
        if (!isChecked(page(file.number())) || StreamedFile.read(page(file.number()), PAGE, content) != file.checksum())
            throw new StreamedFile.DamagedException();
    }

    Journal write(long number, IndexCheckpoint from, IndexCheckpoint to, NameTable keys) throws IOException {
        write(journal(number), JOURNAL, () -> {}, out -> {
            out.putBytes(from.encode());
            out.putBytes(to.encode());
            for (int key = 0; key < keys.size(); key++) out.putBytes(keys.bytes(), keys.start(key), keys.length(key));
        });
        return new Journal(number, from, to, Files.size(journal(number)));
    }

    /** Reads all of it. */
    Journal checkJournal(long number) throws IOException {
        List<byte[]> ends = new ArrayList<>();
        StreamedFile.read(journal(number), JOURNAL, in -> ends.addAll(List.of(in.nextBytes(), in.nextBytes())));
        return new Journal(
                number,
                IndexCheckpoint.decode(ends.getFirst()),
                IndexCheckpoint.decode(ends.getLast()),
                Files.size(journal(number)));
    }

    /** For one that has passed {@link #checkJournal}. */
    void replay(long number, Partitions into) throws IOException {
        var adder = new KeyAdder(into, number);
        StreamedFile.read(journal(number), JOURNAL, in -> {
            in.nextBytes();
            in.nextBytes();
            while (in.hasMore()) {
                int length = in.nextLength();
                ByteBuffer key = in.next(length);
                adder.add(key.array(), key.arrayOffset() + key.position(), length);
                key.position(key.position() + length);
            }
        });
        adder.finish();
    }

    private int write(Path file, int kind, Runnable rest, StreamedFile.Content<StreamedFile.Writer> content)
            throws IOException {
        Disk.createDirectory(folder);
        return StreamedFile.write(
                file,
                kind,
                rest,
                content,
                checked,
                kind == JOURNAL ? CheckedFiles.Saved.WITH_ITS_FLUSH : CheckedFiles.Saved.NOW);
    }

    void deleteAll() throws IOException {
        Disk.deleteTree(folder);
    }

    long freeBytes() throws IOException {
        if (disk == null) disk = Files.getFileStore(index);
        return disk.getUsableSpace();
    }

    void setAside(Path file) throws IOException {
        // One that an earlier release wrote is merely unknown.
        if (file.equals(manifest()) && !isChecked(file) && !checked.wasAltered(file)) {
            Disk.deleteTree(file);
            return;
        }
        LOG.warn("{} is damaged or missing. That part of the filter of keys is made again. Check this disk.", file);
        if (Files.exists(file)) Disk.unlessFull(() -> new Quarantine(folder).move(file));
    }
}
