package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.model.StartupException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Says that a folder's log came from a backup, an import or a promotion, and belongs to no history yet. It is written empty before the first
 * event, holds the log's end once the last is synced, and goes when a cluster is founded on that log. No other
 * node can say where such a log must end, so a finished mark has a copy.
 */
public final class RestoreMark {
    /** The term of every restored entry. Those of the old cluster mean nothing in the new one, whose first leader has a higher one. */
    public static final long TERM = 1;

    /** Where a promotion keeps the read replica's record, so that it can be run again until the founding. */
    public static final String PROMOTED_REPLICA = "promoted-replica";

    /** A read replica's too, and kept for as long. */
    public static final String FOLLOWED_AT = "followed-at";

    private static final int FORMAT_VERSION = 1;
    private static final int END_BYTES = ChainHead.BYTES + Long.BYTES;
    private static final int ID_BYTES = 36;
    private static final UUID NOT_FOUNDED_YET = new UUID(0, 0);

    private final Path path;
    private final CheckedFile file;
    private final Path copyPath;
    private final CheckedFile copy;

    /** Apart, so that an earlier release can still read the mark. The second is a copy. */
    private final List<Path> idPaths;

    private final DataLossMarker lostEnd;

    private volatile boolean gone;

    public RestoreMark(Path directory) {
        path = directory.resolve("restored");
        file = new CheckedFile(path, FORMAT_VERSION);
        copyPath = directory.resolve("restored-copy");
        copy = new CheckedFile(copyPath, FORMAT_VERSION);
        idPaths = List.of(directory.resolve("restore-id"), directory.resolve("restore-id-copy"));
        lostEnd = new DataLossMarker(directory);
    }

    /** How far a promoted log once reached. A founder's log must forget its loss, but each further promotion is to name it. */
    public DataLossMarker lostEnd() {
        return lostEnd;
    }

    public void begin() {
        // First, or it could later vouch for a log that has changed.
        if (Files.exists(copyPath)) copy.write(new byte[0]);
        file.write(new byte[0]);
    }

    /** Drawn anew each time that a folder is filled. Empty if an earlier release did that. */
    public Optional<String> id() {
        return idAndSource().map(bytes -> new String(bytes, 0, ID_BYTES, StandardCharsets.UTF_8));
    }

    /** The lineage of a history that is founded on this log. Empty for an import, or if the backup's history is not known. */
    public Optional<Lineage> lineageOf(UUID history) {
        return source().map(source -> new Lineage(history, source.forks(), Set.of()));
    }

    /** That of the history from which this log came. Empty unless it is known to have ancestors. */
    public Optional<Lineage> parentsLineage() {
        return source().filter(source -> source.forks().size() > 1)
                .map(source -> new Lineage(
                        source.parent(),
                        source.forks().subList(1, source.forks().size()),
                        Set.of()));
    }

    /** For a promoted log that has turned out to be a beginning of that history's too. */
    public void changeParentTo(Lineage later, SegmentLog log) {
        boolean parentDead = source().orElseThrow().fork().parentDead();
        Fork fork = Fork.promoting(later.history(), log.fingerprintAt(log.lastIndex()), parentDead);
        finish(
                encode(log.head(), log.lastIndex()),
                id().orElseThrow(),
                Lineage.of(NOT_FOUNDED_YET, fork, later, Set.of()));
    }

    private Optional<Lineage> source() {
        try {
            return idAndSource()
                    .filter(bytes -> bytes.length > ID_BYTES)
                    .map(bytes -> Lineage.parse(Arrays.copyOfRange(bytes, ID_BYTES, bytes.length)));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private Optional<byte[]> idAndSource() {
        return idPaths.stream()
                .flatMap(idPath -> idAndSourceIn(idPath).stream())
                .findFirst();
    }

    private static Optional<byte[]> idAndSourceIn(Path idPath) {
        try {
            return new CheckedFile(idPath, FORMAT_VERSION).readIfShaped(RestoreMark::beginsWithAnId);
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    private static boolean beginsWithAnId(byte[] bytes) {
        return bytes.length >= ID_BYTES
                && new String(bytes, 0, ID_BYTES, StandardCharsets.ISO_8859_1).matches("[0-9a-f-]+");
    }

    private void writeId(String id, @Nullable Lineage source) {
        var content = new ByteArrayOutputStream();
        content.writeBytes(id.getBytes(StandardCharsets.UTF_8));
        if (source != null) content.writeBytes(source.toBytes());
        for (Path idPath : idPaths) new CheckedFile(idPath, FORMAT_VERSION).write(content.toByteArray());
    }

    /** For a log that has no parent. */
    public void finish(SegmentLog log) {
        finish(encode(log.head(), log.lastIndex()), null);
    }

    /**
     * For a log that ends at that fork point.
     *
     * @param parents the parent's own lineage, if it is known to have one
     */
    public void finish(SegmentLog log, Fork fork, @Nullable Lineage parents) {
        finish(encode(log.head(), log.lastIndex()), Lineage.of(NOT_FOUNDED_YET, fork, parents, Set.of()));
    }

    public boolean isOfAPromotion() {
        return source().filter(source -> source.fork().isPromotion()).isPresent();
    }

    /** Moves a promotion's fork point to the end of its log, if that has only grown since, by the parent's entries. */
    public void extendTo(SegmentLog log) {
        byte[] end = end();
        if (end.length == 0 || !isOfAPromotion()) return;
        long marked = ByteBuffer.wrap(end).getLong(ChainHead.BYTES);
        if (marked >= log.lastIndex() || !matches(log.chainAt(marked), marked)) return;
        Lineage source = source().orElseThrow();
        Fork fork = Fork.promoting(
                source.parent(),
                log.fingerprintAt(log.lastIndex()),
                source.fork().parentDead());
        finish(encode(log.head(), log.lastIndex()), id().orElseThrow(), source.withFork(fork));
    }

    /** For a folder whose log is a copy of that one's. */
    public void copyFrom(Path otherDirectory) {
        var other = new RestoreMark(otherDirectory);
        finish(other.end(), other.source().orElse(null));
    }

    private void finish(byte[] end, @Nullable Lineage source) {
        finish(end, UUID.randomUUID().toString(), source);
    }

    private void finish(byte[] end, String id, @Nullable Lineage source) {
        writeId(id, source);
        file.write(end);
        copy.write(end);
    }

    /**
     * Before anything asks whether it exists. A mark that is damaged or missing is written again from its copy.
     *
     * @param founded if so, a copy that is alone was left by an earlier release, which removed only the mark
     */
    public void mend(boolean founded) {
        if (!Files.exists(copyPath) || endIn(file).isPresent()) return;
        if (founded && !Files.exists(path)) {
            remove();
        } else if (endIn(copy).orElse(null) instanceof byte[] end) {
            file.replaceDamaged(end);
        }
    }

    /** Empty unless it is finished. */
    private byte[] end() {
        return endIn(file).or(() -> endIn(copy)).orElse(new byte[0]);
    }

    private static Optional<byte[]> endIn(CheckedFile either) {
        try {
            return either.readIfShaped(end -> end.length == 0 || end.length == END_BYTES);
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    /** Whether it names an end at all. {@link #matches} says whether that is the log's. */
    public boolean isFinished() {
        return end().length > 0;
    }

    /** Cheap once the mark has gone, since it never comes back to a running node. */
    public boolean exists() {
        if (!gone && !Files.exists(path)) gone = true;
        return !gone;
    }

    private static byte[] encode(ChainHead head, long lastIndex) {
        return head.writeTo(ByteBuffer.allocate(END_BYTES)).putLong(lastIndex).array();
    }

    public boolean matches(SegmentLog log) {
        return matches(log.head(), log.lastIndex());
    }

    boolean matches(ChainHead head, long lastIndex) {
        return Arrays.equals(end(), encode(head, lastIndex));
    }

    /** @throws StartupException if the restore did not finish, or the log has since lost its end, or the record of where it came from */
    public void requireWhole(SegmentLog log) {
        boolean isPromoted = Files.exists(path.resolveSibling(PROMOTED_REPLICA));
        boolean lostItsSource =
                idAndSource().isEmpty() && (isPromoted || idPaths.stream().anyMatch(Files::exists));
        if (matches(log) && !lostItsSource) return;
        if (isPromoted) throw unfinishedPromotion();
        throw new StartupException(
                "The restore or import into %s did not finish, or its files have been damaged since. Run that command again. If it refuses, move the folder elsewhere and fill a new one."
                        .formatted(path.getParent()));
    }

    public StartupException unfinishedPromotion() {
        return new StartupException(
                "The promotion of %s did not finish, or its files have been damaged since. Run 'kestrel promote' on it again."
                        .formatted(path.getParent()));
    }

    public void remove() {
        try {
            Files.deleteIfExists(path.resolveSibling(PROMOTED_REPLICA));
            Files.deleteIfExists(path.resolveSibling(FOLLOWED_AT));
            Files.deleteIfExists(path.resolveSibling(OpeningRules.WANTED));
            Files.deleteIfExists(path.resolveSibling(OpeningRules.PLEDGED));
            lostEnd.clear();
            for (Path idPath : idPaths) Files.deleteIfExists(idPath);
            Files.deleteIfExists(copyPath);
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path, e);
        }
    }
}
