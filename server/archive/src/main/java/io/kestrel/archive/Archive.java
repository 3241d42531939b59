package io.kestrel.archive;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.batch.Fingerprint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One history's log and index checkpoints in a store. Nothing in it is ever changed, and there is no manifest and no lock:
 * the names of the objects say what it holds, and one name always means the same entries. So any number may write at once.
 *
 * <pre>
 * v1.cluster.HISTORY/log/            {@link ArchivedLog}
 *                    index/          {@link ArchivedIndexes}
 * </pre>
 *
 * The history is part of every key, so two cannot mix, even if two clusters take an empty place at the same moment.
 */
public final class Archive {
    private static final String VERSION = "v1";
    /** A store that has not answered yet has more likely been mistyped than broken down. */
    private static final Duration PATIENCE_AT_FIRST = Duration.ofSeconds(5);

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
    private final UUID history;
    private final ArchiveObjects objects;
    private final ArchivedLog log;

    private Archive(ArchiveObjects place, Kind kind, UUID history) {
        this.kind = kind;
        this.history = history;
        objects = place.under(new Root(VERSION, kind.name().toLowerCase(Locale.ROOT), history.toString()).folder());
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
     * The archive of this history, which may still be empty. Nothing is written.
     *
     * @throws ArchiveException if something else is there
     */
    public static Archive of(UUID history, Kind kind, ObjectStore store, Duration patience) throws IOException {
        var place = new ArchiveObjects(store, "", patience);
        if (impatient(place).isEmpty()) return new Archive(place, kind, history);
        if (!(find(place) instanceof Archive found)) {
            throw new ArchiveException(
                    "It is neither empty nor an archive. Nothing was changed. Choose another folder or prefix.");
        }
        if (!found.history.equals(history)) {
            throw new ArchiveException(
                    "It is a backup of history %s, but this cluster's is %s. Nothing was changed. Keep it, and choose another folder or prefix."
                            .formatted(found.history, history));
        }
        if (found.kind == kind) return found;
        throw new ArchiveException(
                kind == Kind.BACKUP
                        ? "The cluster keeps that archive current by itself. Check it with --check, or choose another folder or prefix."
                        : "It was written by 'kestrel backup', and a cluster cannot continue that. Choose another folder or prefix.");
    }

    private static @Nullable Archive find(ArchiveObjects place) throws IOException {
        List<Root> roots = impatient(place).list(Root::parse);
        if (roots.isEmpty()) return null;
        if (roots.size() > 1) {
            throw new ArchiveException("It holds several archives: %s. Move all but one away."
                    .formatted(roots.stream().map(Root::folder).toList()));
        }
        Root root = roots.getFirst();
        if (!root.version.equals(VERSION))
            throw new ArchiveException("This Kestrel is too old for that archive. Run the release that wrote it.");
        return new Archive(place, Kind.valueOf(root.kind.toUpperCase(Locale.ROOT)), UUID.fromString(root.history));
    }

    private static ArchiveObjects impatient(ArchiveObjects place) {
        return new ArchiveObjects(
                place.store(), place.root(), Collections.min(List.of(place.patience(), PATIENCE_AT_FIRST)));
    }

    /**
     * A writer marks the end last. So without a mark, its first run was cut off, or the log is gone. A backup that goes on beyond
     * its mark lacks some of what its last run was to fetch, whereas a cluster is always on its way.
     *
     * @throws ArchiveException unless it may be taken for all that its writer had
     */
    public void requireFinished() throws IOException {
        Fingerprint last = log.end().lastListed();
        if (log.isMarked() && (kind == Kind.CLUSTER || last.index() <= log.markedEnd())) return;
        if (last.index() == 0) throw new ArchiveException("It holds none of the log. Use another copy.");
        throw new ArchiveException(
                ("It is unfinished: its writer was interrupted or is still at work, or this is a part of a copy. %s "
                                + "Otherwise use another copy, or give up all later events with 'kestrel restore --through %d'.")
                        .formatted(
                                kind == Kind.BACKUP
                                        ? "If the cluster still runs, run the backup again."
                                        : "If the cluster still runs, wait until its archive is current.",
                                last.chain().position()));
    }

    public UUID history() {
        return history;
    }

    public ArchivedLog log() {
        return log;
    }

    public ArchivedIndexes indexes() {
        return new ArchivedIndexes(objects.under("index/"));
    }
}
