package io.kestrel.index.tags;

import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The runs' files, which lie among RocksDB's. There is no manifest: the chain is whatever leads back from the index's checkpoint.
 * So whatever a crash, a copy or another release has left, no run is believed unless it is of this index as it now is.
 */
record RunFolder(Path path) {
    private static final String EVIDENCE_SUFFIX = ".damaged";

    /** Opens the runs that lead back from the boundary. It changes no file. */
    Chain chainTo(Boundary end, CheckedFiles checked, List<DamagedRunException> damage) throws IOException {
        List<Run> loose = new ArrayList<>();
        try {
            for (Path file : list("")) {
                try {
                    Run run = Run.open(file);
                    if (checked.has(file)) loose.add(run);
                    else run.release();
                    if (checked.wasAltered(file))
                        damage.add(new DamagedRunException(file, "it has changed since it was checked"));
                } catch (DamagedRunException e) {
                    damage.add(e);
                }
            }
            List<Run> linked = new ArrayList<>();
            for (Optional<Run> next = longestTo(end, loose);
                    next.isPresent();
                    next = longestTo(next.get().span().after(), loose)) {
                loose.remove(next.get());
                linked.addFirst(next.get());
            }
            return new Chain(linked, end);
        } finally {
            loose.forEach(Run::release);
        }
    }

    /** A merge that was cut short leaves its inputs beside its output. */
    private static Optional<Run> longestTo(Boundary end, List<Run> runs) {
        return runs.stream()
                .filter(run -> run.span().through().equals(end))
                .min(Comparator.comparingLong(run -> run.span().after().position()));
    }

    /** The draft of the build that the chain waits for stays too, if it can be resumed. */
    void deleteAllBut(Chain chain, Boundary origin) throws IOException {
        List<Path> others = list("");
        others.addAll(list(RunWriter.DRAFT_SUFFIX));
        chain.runs().forEach(run -> others.remove(run.file));
        var unbuilt = new Span(origin, chain.start());
        if (BuildPlace.of(unbuilt, path) == null) BuildPlace.dropFrom(path);
        else others.remove(RunWriter.draftOf(unbuilt, path));
        for (Path file : others) Disk.deleteTree(file);
    }

    /** Keeps a damaged file under another name, in place of any earlier one. */
    void setAside(Path file) throws IOException {
        for (Path earlier : list(EVIDENCE_SUFFIX)) Disk.deleteTree(earlier);
        Disk.rename(file, file.resolveSibling(file.getFileName() + EVIDENCE_SUFFIX));
    }

    private List<Path> list(String suffix) throws IOException {
        List<Path> found = new ArrayList<>();
        try (var files = Files.newDirectoryStream(path, "*" + Span.SUFFIX + suffix)) {
            files.forEach(found::add);
        }
        found.sort(null);
        return found;
    }
}
