package io.kestrel.archive;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.model.HistoryIds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One history's log and index checkpoints in a store. Nothing in it is ever changed, and there is no manifest and no lock:
 * the names of the objects say what it holds, and one name always means the same entries. So any number may write at once.
 *
 * <pre>
 * v1.cluster.HISTORY/log/            {@link ArchivedLog}
 *                    index/          {@link ArchivedIndexes}
 *                    histories/      {@link ArchivedHistories}
 * </pre>
 *
 * The history that began it is part of every key, so two cannot mix, even if two clusters take an empty place at the same moment.
 */
public final class Archive {
    private static final String VERSION = "v1";
    private static final String REPLACED = "ends/-replaced/";

    /** Who writes the archive. One cannot continue the other's, since they number the entries differently. */
    public enum Kind {
        /** The voters, with every entry of their log. */
        CLUSTER,
        /** {@code kestrel backup}, which is given only the batches. */
        BACKUP
    }

    private record Root(String version, String kind, String history) {
        static @Nullable Root parse(String name) {
            return name.endsWith("/")
                            && CheckedName.fieldsOf(name.substring(0, name.length() - 1), 3) instanceof String[] fields
                    ? new Root(fields[0], fields[1], fields[2])
                    : null;
        }

        String folder() {
            return CheckedName.of(version + "." + kind + "." + history) + "/";
        }
    }

    private final Kind kind;
    private final UUID first;
    private final List<ArchivedHistories.Entry> lineages;
    private final ArchiveObjects objects;
    private final ArchivedLog log;
    private volatile boolean hasPutTheWitness;

    private Archive(ArchiveObjects objects, Kind kind, UUID first, List<ArchivedHistories.Entry> lineages) {
        this.objects = objects;
        this.kind = kind;
        this.first = first;
        this.lineages = lineages;
        log = new ArchivedLog(objects.under("log/"), objects.under("ends/"));
    }

    /**
     * The archive that is there, for reading.
     *
     * @param patience for how long a call that fails is tried again
     * @throws ArchiveException if there is none
     */
    public static Archive open(ObjectStore store, Duration patience) throws IOException {
        if (find(new ArchiveObjects(store, "", patience)) instanceof Archive found) return found;
        throw new ArchiveException("There is no archive or backup there.");
    }

    /**
     * The archive of this history, which may still be empty, or have been carried on by a later one. Nothing is written.
     *
     * @throws ArchiveException if something else is there
     */
    public static Archive of(UUID history, Kind kind, ObjectStore store, Duration patience) throws IOException {
        var place = new ArchiveObjects(store, "", patience);
        if (place.atFirst().isEmpty()) return new Archive(folderOf(place, kind, history), kind, history, List.of());
        if (!(find(place) instanceof Archive found)) {
            throw new ArchiveException(
                    "It is neither empty nor an archive. Nothing was changed. Choose another folder or prefix.");
        }
        if (!found.wasWrittenBy(history)) {
            throw new ArchiveException(
                    "It is a backup of history %s, but this cluster's is %s. Nothing was changed. Keep it, and choose another folder or prefix."
                            .formatted(found.history(), history));
        }
        if (found.kind == kind) return found;
        throw new ArchiveException(
                kind == Kind.BACKUP
                        ? "The cluster keeps that archive current by itself. Check it with --check, or choose another folder or prefix."
                        : "It was written by 'kestrel backup', and a cluster cannot continue that. Choose another folder or prefix.");
    }

    /**
     * Like {@link #of}, for a writer.
     *
     * @throws ArchiveException also if a later history has carried it on
     */
    public static Archive toExtend(UUID history, Kind kind, ObjectStore store, Duration patience) throws IOException {
        Archive found = of(history, kind, store, patience);
        if (found.history().equals(history)) return found;
        throw new ArchiveException(
                "History %s has carried it on, so this cluster's, %s, was given up. Nothing was changed. Stop this cluster."
                        .formatted(found.history(), history));
    }

    /** Null unless the place holds an archive of that kind, of whatever history. */
    public static @Nullable Archive ofAnyHistory(Kind kind, ObjectStore store, Duration patience) throws IOException {
        return find(new ArchiveObjects(store, "", patience)) instanceof Archive found && found.kind == kind
                ? found
                : null;
    }

    private static ArchiveObjects folderOf(ArchiveObjects place, Kind kind, UUID history) {
        return place.under(new Root(VERSION, kind.name().toLowerCase(Locale.ROOT), history.toString()).folder());
    }

    private static ArchivedHistories historiesIn(ArchiveObjects objects) {
        // No copy passes for whole without ends/. The name sorts before the marks there, so their listings skip it.
        return new ArchivedHistories(objects.under("histories/"), objects.under("ends/-histories/"));
    }

    private static @Nullable Archive find(ArchiveObjects place) throws IOException {
        List<Root> roots = place.atFirst().list(Root::parse);
        if (roots.isEmpty()) return null;
        if (roots.size() > 1) {
            throw new ArchiveException("It holds several archives: %s. Move all but one away."
                    .formatted(roots.stream().map(Root::folder).toList()));
        }
        Root root = roots.getFirst();
        if (!root.version.equals(VERSION)) throw tooNew();
        Kind kind = Kind.valueOf(root.kind.toUpperCase(Locale.ROOT));
        ArchiveObjects objects = place.under(root.folder());
        return new Archive(
                objects,
                kind,
                UUID.fromString(root.history),
                historiesIn(objects).list());
    }

    /**
     * A writer marks the end last. So without a mark, its first run was cut off, or the log is gone. A backup that goes on beyond
     * its mark lacks some of what its last run was to fetch, whereas a cluster is always on its way.
     *
     * @throws ArchiveException unless it may be taken for all that its writer had
     */
    public void requireFinished() throws IOException {
        requireFinished("restore", 0);
    }

    /** The same for that command, which has the events through that position by itself. */
    public void requireFinished(String command, long heldPosition) throws IOException {
        Fingerprint last = log.end().lastListed();
        if (log.isMarked() && (kind == Kind.CLUSTER || last.index() <= log.markedEnd())) return;
        if (last.index() == 0) throw new ArchiveException("It holds none of the log. Use another copy.");
        throw new ArchiveException(
                ("It is unfinished: its writer was interrupted or is still at work, or this is a part of a copy. %s "
                                + "Otherwise use another copy, or give up all later events with 'kestrel %s --through %d'.")
                        .formatted(
                                kind == Kind.BACKUP
                                        ? "If the cluster still runs, run the backup again."
                                        : "If the cluster still runs, wait until its archive is current.",
                                command,
                                Math.max(heldPosition, last.chain().position())));
    }

    static ArchiveException tooNew() {
        return new ArchiveException("This Kestrel is too old for that archive. Run the release that wrote it.");
    }

    /**
     * Notes that a restore or a promotion has taken the place of {@link #history}, for its voters and read replicas. It gives up at
     * once, since the place may be read-only.
     */
    public void markReplaced() throws IOException {
        putMark(history().toString());
    }

    /** The same, once the cluster that took its place has been founded, and so may hold sales that this archive lacks. */
    public void markSucceededBy(UUID successor) throws IOException {
        putMark(history() + "." + successor);
    }

    private void putMark(String name) throws IOException {
        if (kind == Kind.BACKUP) return;
        var marks = new ArchiveObjects(objects.store(), objects.root() + REPLACED, Duration.ZERO);
        marks.put(CheckedName.of(name), ByteSource.of(new byte[0]), 0);
    }

    /** The histories of {@link #markSucceededBy}. */
    public List<String> successors() throws IOException {
        return objects.under(REPLACED).list(name -> CheckedName.fieldsOf(name, 1) == null ? null : name).stream()
                .map(name -> CheckedName.fieldsOf(name, 2) instanceof String[] fields ? fields[1] : null)
                .filter(Objects::nonNull)
                .toList();
    }

    public Kind kind() {
        return kind;
    }

    /** Any mark counts, since the histories that write one archive are one cluster. */
    public boolean isReplaced() throws IOException {
        return !objects.under(REPLACED)
                .list(name -> CheckedName.fieldsOf(name, 1) instanceof String[] fields ? fields[0] : null)
                .isEmpty();
    }

    /** The latest that has written it. */
    public UUID history() {
        return lineages.isEmpty() ? first : lineages.getLast().history();
    }

    /** That of {@link #history}, as it was given to {@link #carriedOnBy}. Null if none was. */
    public byte @Nullable [] lineage() throws IOException {
        return lineages.isEmpty() ? null : historiesIn(objects).lineageOf(lineages.getLast());
    }

    /**
     * Whether a missing {@link #lineage} means that there is none. The releases that mark the entry format also mark what
     * {@code histories/} must hold. Before them, a copy that lacks that folder looks like the archive of a first history.
     */
    public boolean namesItsAncestors() throws IOException {
        return !lineages.isEmpty() || log.neededFormat() >= EntryFormat.EXTENDED_RECORDS;
    }

    /** Whether this is a copy without {@code histories/} and without their marks. It may not even be of {@link #history}. */
    public boolean hasLostItsHistories() throws IOException {
        if (!lineages.isEmpty()) return false;
        return HistoryIds.hasParent(first)
                || (log.neededFormat() >= EntryFormat.ELAPSED_TIME
                        && !historiesIn(objects).hasItsWitness());
    }

    /** See {@link ArchivedLog#markFormat}. It comes after {@link #carriedOnBy}. */
    public void markFormat(int format) throws IOException {
        if (format >= EntryFormat.ELAPSED_TIME && !hasPutTheWitness) {
            historiesIn(objects).putItsWitness();
            hasPutTheWitness = true;
        }
        log.markFormat(format);
    }

    /** @throws ArchiveException if {@link #lineage} cannot be read, or has been lost */
    public void checkLineage() throws IOException {
        if (hasLostItsHistories()) {
            throw new ArchiveException(
                    "The events are sound, but it lacks ends/-histories/ and any histories/, so a restored cluster would have another id. "
                            + "Copy all of it again, restart a voter, or run the backup again.");
        }
        if (!hasDamagedLineage()) return;
        throw new ArchiveException(
                ("The events are sound, but histories/%s is damaged or missing, so a restored cluster would have another id. Leave it there, "
                                + "and restart a voter, or run the backup again: either stores it anew.")
                        .formatted(lineages.getLast().name()));
    }

    /** Stores that of {@link #history} again, if it is damaged or missing. */
    public void mendLineage(byte[] lineage) throws IOException {
        if (hasDamagedLineage()) historiesIn(objects).put(lineages.getLast(), lineage);
        else if (!lineages.isEmpty()) historiesIn(objects).mark(lineages.getLast());
    }

    private boolean hasDamagedLineage() throws IOException {
        try {
            lineage();
            return false;
        } catch (DamagedBlockException _) {
            return true;
        }
    }

    /**
     * Stores that history's lineage, unless it is there, and returns the archive as it then is. It must come before that history
     * stores any entry in another's archive.
     */
    public Archive carriedOnBy(UUID history, int ancestors, byte[] lineage) throws IOException {
        var entry = new ArchivedHistories.Entry(ancestors, history);
        if (lineages.contains(entry)) return this;
        historiesIn(objects).put(entry, lineage);
        return new Archive(
                objects,
                kind,
                first,
                Stream.concat(lineages.stream(), Stream.of(entry)).toList());
    }

    public boolean wasWrittenBy(UUID history) {
        return first.equals(history)
                || lineages.stream().anyMatch(entry -> entry.history().equals(history));
    }

    public ArchivedLog log() {
        return log;
    }

    public ArchivedIndexes indexes() {
        return new ArchivedIndexes(objects.under("index/"));
    }
}
