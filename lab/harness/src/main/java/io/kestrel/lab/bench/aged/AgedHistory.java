package io.kestrel.lab.bench.aged;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import io.kestrel.index.EventIndex;
import io.kestrel.lab.bench.load.Ids;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.PageCache;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The log and the index of an {@link AgedModel}, in a folder that outlives the run. It does not depend on the seed. Nodes get
 * hard links to its large files, which never change, so three voters take the disk of one.
 */
final class AgedHistory {
    /** Written last. It says what the history was made for, and then how many sorted runs it has. */
    private static final String LABEL = "aged-history.txt";
    /** If any class of these has changed, the files may have too. */
    private static final List<Class<?>> WRITERS =
            List.of(EventIndex.class, SegmentLog.class, AgedHistory.class, Past.class, Ids.class);

    private final Path folder;
    private final AgedModel model;
    private final Past past;

    AgedHistory(Path folder, AgedModel model, Past past) {
        this.folder = folder.toAbsolutePath();
        this.model = model;
        this.past = past;
    }

    /** Builds it, unless the folder holds this very one. Returns how many sorted runs its index has. */
    int provide(Consumer<String> progress) {
        try {
            List<String> label = label();
            String wanted = recipe();
            if (label.size() == 2 && label.getFirst().equals(wanted)) {
                progress.accept("Using the aged history in " + folder);
                return Integer.parseInt(label.getLast());
            }
            progress.accept("Building an aged history in " + folder + ", for this run and later ones");
            Folders.delete(folder.resolve("log"));
            Folders.delete(folder.resolve("index"));
            Files.write(Files.createDirectories(folder).resolve(LABEL), List.of("unfinished"));
            int runs = build(progress);
            PageCache.writeBack(folder);
            Files.write(folder.resolve(LABEL), List.of(wanted, Integer.toString(runs)));
            return runs;
        } catch (IOException e) {
            throw new ClusterException(
                    "Cannot keep an aged history in " + folder + ": " + e + ". Choose another --history.", e);
        }
    }

    /**
     * Makes the data folder of a voter that has never run, and returns where its large files are.
     *
     * @param copied whether it gets copies of them, and so pages of its own in the page cache
     */
    List<Path> giveTo(Path data, String node, boolean copied) {
        List<Path> large = sharedFiles();
        Set<Path> shared = copied ? Set.of() : Set.copyOf(large);
        try {
            for (String part : List.of("log", "index")) {
                for (Path file : filesOf(part)) {
                    Path target = data.resolve(folder.relativize(file));
                    Files.createDirectories(target.getParent());
                    if (shared.contains(file)) Files.createLink(target, file);
                    else Files.copy(file, target);
                }
            }
        } catch (IOException e) {
            throw new ClusterException(
                    "Cannot put the aged history into " + data + ": " + e
                            + ". --history and --dir must be on one file system, with room for any copies.",
                    e);
        }
        past.assign(data, node);
        return copied
                ? large.stream()
                        .map(file -> data.resolve(folder.relativize(file)))
                        .toList()
                : large;
    }

    /** The index's tables and what is derived from them, and the log's finished segments with their offset indexes. */
    List<Path> sharedFiles() {
        List<Path> log = filesOf("log");
        String last = log.stream()
                .map(AgedHistory::name)
                .filter(name -> name.endsWith(".log"))
                .max(String::compareTo)
                .orElseThrow();
        String lastNumber = last.substring(0, last.indexOf('.'));
        return Stream.concat(
                        log.stream()
                                .filter(file -> Character.isDigit(name(file).charAt(0))
                                        && !name(file).startsWith(lastNumber)),
                        filesOf("index").stream().filter(file -> name(file).matches(".*[.](sst|tags|page|journal)")))
                .toList();
    }

    private int build(Consumer<String> progress) throws IOException {
        var holds = new LastHolds(Fans.of(model, past.plan()), past.plan());
        long needed = model.indexBytes() + holds.logBytes();
        long free = Files.getFileStore(folder).getUsableSpace();
        if (needed > free)
            throw new ClusterException(
                    "The aged history needs about %.0f GB in %s, which has %.0f GB free. Use fewer --events."
                            .formatted(needed / 1e9, folder, free / 1e9));
        AgedIndex.write(folder.resolve("index"), model, past.plan(), holds.events(), progress);

        LogOptions usual = model.applyTo(LogOptions.defaults());
        LogOptions options = usual.withPrepareBytes(0)
                .withSegmentBytes(Math.clamp(holds.logBytes() / model.segments(), 1, usual.segmentBytes()));
        past.writeEvents(
                folder,
                options,
                AgedIndex.options(model),
                holds::write,
                holds.events(),
                index -> index.flusher().settle(),
                progress);
        progress.accept("Building the filter of keys and the tag summaries");
        return AgedIndex.settle(folder.resolve("index"), model);
    }

    /** Empty for a new folder. Nothing is ever deleted from a folder that holds anything else. */
    private List<String> label() throws IOException {
        if (Files.exists(folder.resolve(LABEL))) return Files.readAllLines(folder.resolve(LABEL));
        if (!Files.exists(folder)) return List.of();
        try (Stream<Path> files = Files.list(folder)) {
            if (files.findAny().isEmpty()) return List.of();
        }
        throw new ClusterException(folder + " is neither empty nor an aged history. Choose another --history.");
    }

    private String recipe() throws IOException {
        OnSalePlan plan = past.plan();
        return "%d events, %d fans, %d seats at %d shows, voters %s, code %x"
                .formatted(
                        model.events(),
                        plan.fans(),
                        plan.seats(),
                        plan.shows(),
                        past.founders().keySet(),
                        CodeChecksum.ofPackages(WRITERS));
    }

    private List<Path> filesOf(String part) {
        try (Stream<Path> files = Files.walk(folder.resolve(part))) {
            return files.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String name(Path file) {
        return String.valueOf(file.getFileName());
    }
}
