package io.kestrel.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.importing.RulesChoice;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.backup.BackupManifest;
import io.kestrel.log.backup.BackupReader;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.model.Rule;
import io.kestrel.node.BackupRestorer;
import io.kestrel.node.KeptLog;
import io.kestrel.node.archive.IndexRestorer;
import io.kestrel.node.archive.ReplacedArchive;
import io.kestrel.node.importing.ImportedRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        sortOptions = false,
        description = {
            "Make the data folders of a new cluster from an archive or a backup.",
            "Positions, timestamps and idempotency keys survive. The cluster gets a new history id, so old nodes cannot join it and clients of the old one are told."
        },
        footer = """

        Examples:
          kestrel restore /backups/tickets --dir data      then 'kestrel up'
          kestrel restore s3://acme/tickets --dir data --until 2027-01-05T09:30:00Z
          kestrel restore /backups/tickets --data /var/lib/kestrel --parent-dead --rules rules.jsonl
              on every voter; start them with the same --voters, and run 'kestrel init' once""")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Runnable {
    /** A restore takes hours, and must outlast a bucket's bad minutes. */
    static final Duration TIMEOUT = Duration.ofMinutes(10);

    private static final String NO_ANCESTRY =
            " does not say which histories came before its own. So the cluster gets another id, "
                    + "and no reader or stored position of the old one carries on. Give the applications the address list that 'kestrel init' prints.";

    @Parameters(paramLabel = "PLACE", description = "The archive or the backup: " + ArchiveLocation.FORMS + ".")
    ArchiveLocation place;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description =
                    "One voter's data folder. It must be empty, or hold what this command left when it was interrupted.")
    @Nullable
    Path data;

    @Option(names = "--dir", paramLabel = "DIR", description = "Or a new folder for 'kestrel up'.")
    @Nullable
    Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "With --dir: the number of voters. Default: 3.")
    int nodes = 3;

    @Option(names = "--base-port", paramLabel = "PORT", description = "With --dir: as for 'kestrel up'.")
    int basePort = UpCommand.DEFAULT_BASE_PORT;

    @Option(
            names = "--through",
            paramLabel = "POSITION",
            description =
                    "Give up the events after this, and any that were committed together with them. Also saves the sound part of a damaged backup.")
    @Nullable
    Long through;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description = "Or give up what has a later timestamp than this, as in 2027-01-05T09:30:00Z.")
    @Nullable
    OffsetDateTime until;

    // Lets readers whose checkpoints lie before the restored end carry on, so views need no rebuild. Off because they
    // could then move to a mere rehearsal. Turn it on when the restore replaces the cluster. See
    // journal/vouch-begins-a-history.md.
    @Option(
            names = "--parent-dead",
            description =
                    "Declare that the cluster that was backed up will never serve again, so that its readers may carry on. Leave it out of a rehearsal.")
    boolean parentDead;

    @Option(
            names = "--revive",
            description = "With --parent-dead: go on though another cluster has already taken this archive's place.")
    boolean revive;

    @Mixin
    RulesChoice rulesChoice = new RulesChoice();

    private @Nullable List<Rule> wantedRules;
    private boolean hasDamagedLineage;

    /** Otherwise a position that a reader or a program holds may be of a history that nothing here names. */
    private boolean knowsAncestry;

    /** All zeros if the place does not say. The new history is a fork all the same, or the numbers of lost events would pass in it. */
    private UUID parent = new UUID(0, 0);

    private @Nullable Lineage parentsLineage;

    @Mixin
    Output output = new Output();

    private final Job job = new Job();

    @Override
    public void run() {
        if ((data == null) == (dir == null))
            throw CommandFailure.invalid("Say where to restore to, with either --data or --dir.");
        if (through != null && through < 0) throw CommandFailure.invalid("--through must be 0 or more.");
        if (through != null && until != null) throw CommandFailure.invalid("Give either --through or --until.");
        if (parentDead) rulesChoice.requireMade();
        wantedRules = rulesChoice.read();
        job.run(output, place, this::restore);
        if (hasDamagedLineage)
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "But the list of earlier histories is damaged. Restore another copy, or go on: " + place
                            + NO_ANCESTRY);
    }

    private void restore() throws IOException {
        try (ObjectStore store = place.open()) {
            if (EarlierFormat.folderAt(place) instanceof Path backup) {
                restore(fromEarlierFormat(backup));
                return;
            }
            Archive archive = Archive.open(store, TIMEOUT);
            if (parentDead && !revive) requireNoSuccessor(archive);
            List<Path> folders = restore(fromArchive(archive));
            if (parentDead) markReplaced(archive, folders);
        }
    }

    private void requireNoSuccessor(Archive archive) throws IOException {
        List<String> successors = archive.successors();
        if (successors.isEmpty()) return;
        throw new CommandFailure(
                ExitCode.FAILED,
                ("%s was restored or promoted before, as history %s, so it lacks all that has been committed since. Nothing was changed. "
                                + "Restore that cluster's own archive. To give its events up on purpose, stop it, and add --revive.")
                        .formatted(place, String.join(" and ", successors)));
    }

    private void markReplaced(Archive archive, List<Path> folders) {
        if (archive.kind() == Archive.Kind.BACKUP) return;
        for (Path folder : folders) ReplacedArchive.remember(folder, place, archive.history());
        try {
            archive.markReplaced();
        } catch (IOException | UncheckedIOException | ArchiveException failure) {
            output.note(
                    "The restore is whole, but could not be noted in %s: %s The new voters will try too. Until then nothing stops old voters that are started again, so move their folders away."
                            .formatted(place, ArchiveException.explain(failure)));
        }
    }

    /** Returns the data folders. */
    private List<Path> restore(Filling filling) throws IOException {
        if (data != null) {
            Restored restored = fillAll(List.of(data), filling);
            report(
                    restored,
                    "Do the same on every other voter, start each with a --voters that names them all, and run 'kestrel init' once.");
            return List.of(data);
        }
        try (LocalCluster cluster = newCluster(Objects.requireNonNull(dir))) {
            List<Path> folders =
                    cluster.nodes().stream().map(LocalNode::dataDir).toList();
            Restored restored = fillAll(folders, filling);
            cluster.save();
            report(restored, "Start the new cluster with 'kestrel up --dir " + dir + "'.");
            return folders;
        }
    }

    private RestorePoint point() {
        if (through != null) return new RestorePoint.Through(through);
        return until == null ? new RestorePoint.All() : new RestorePoint.Until(until.toInstant());
    }

    private Filling fromArchive(Archive archive) throws IOException {
        if (point() instanceof RestorePoint.All) archive.requireFinished();
        parent = archive.history();
        parentsLineage = lineageIn(archive);
        long lastIndex = archive.log().end().index();
        job.begin(
                "listing",
                Objects.requireNonNullElse(
                        through, ArchiveReader.endOf(archive.log()).chain().position()));
        return (folder, point, kept, consumer) -> {
            var index = new IndexRestorer(archive.indexes(), output::note);
            point.read(archive.log(), kept, consumer.andThen(index::add));
            // Afterwards, since the format may move meanwhile. No node starts on the folder before it is finished.
            FormatFile.inspect(folder, EntryFormat.NEWEST).raiseTo(archive.log().neededFormat());
            job.again("fetching and checking the index of " + folder);
            long indexed = index.installIn(folder);
            if (parentDead && archive.log().end().index() > lastIndex) throw parentLives();
            return indexed;
        };
    }

    private CommandFailure parentLives() {
        return new CommandFailure(
                ExitCode.FAILED,
                place
                        + " has grown meanwhile, so the old cluster still runs, and its latest sales would be lost. Nothing was changed. "
                        + "Stop every old node, and run this again. For a drill, leave out --parent-dead.");
    }

    /** The events matter more than who may follow them, so damage here does not stop a restore. */
    private @Nullable Lineage lineageIn(Archive archive) throws IOException {
        try {
            Lineage lineage = archive.lineage() instanceof byte[] stored ? Lineage.parse(stored) : null;
            hasDamagedLineage = archive.hasLostItsHistories();
            knowsAncestry = !hasDamagedLineage && archive.namesItsAncestors();
            return lineage;
        } catch (DamagedBlockException _) {
            hasDamagedLineage = true;
            return null;
        }
    }

    private Filling fromEarlierFormat(Path backup) {
        if (until != null)
            throw CommandFailure.invalid(backup + " is a backup in an earlier format, which takes only --through.");
        BackupManifest manifest = through == null ? BackupReader.requireFinished(backup) : null;
        BackupReader.historyOf(backup).ifPresent(history -> parent = history);
        job.begin(
                "checking",
                manifest == null
                        ? Objects.requireNonNull(through)
                        : manifest.saved().position());
        return (_, _, _, consumer) -> {
            if (manifest == null) BackupReader.readThrough(backup, Objects.requireNonNull(through), consumer);
            else BackupReader.readAll(backup, manifest, consumer);
            return 0;
        };
    }

    private LocalCluster newCluster(Path in) {
        ClusterOptions options = UpCommand.shape(in, nodes, 0, basePort);
        if (Files.exists(in.resolve(ClusterFile.NAME))) {
            throw new CommandFailure(
                    ExitCode.FAILED, in + " holds a cluster, and a restore overwrites nothing. Choose another folder.");
        }
        return LocalCluster.prepare(options);
    }

    /** If it fails, the folders that were empty are so again, and the next command can use them. */
    private Restored fillAll(List<Path> folders, Filling filling) throws IOException {
        List<Path> absent = folders.stream().filter(Files::notExists).toList();
        List<Path> begun = new ArrayList<>();
        try {
            Restored first = null;
            for (Path folder : folders) {
                try (BackupRestorer restorer = BackupRestorer.begin(folder, dir != null)) {
                    if (!restorer.isResumed()) begun.add(folder);
                    else if (restorer.kept().lastPosition() > 0)
                        output.note("%s has %,d events from an earlier run. They are checked, and not written again."
                                .formatted(folder, restorer.kept().lastPosition()));
                    job.again("writing " + folder);
                    RestorePoint point = first == null ? point() : new RestorePoint.Exactly(first.head());
                    var rules = new ImportedRules(List.of(), null);
                    long indexed = filling.fill(folder, point, restorer.kept(), batch -> {
                        restorer.add(batch);
                        if (wantedRules != null) batch.forEachControlRecord(rules::apply);
                        job.passed(batch);
                    });
                    if (wantedRules != null) restorer.addOwn(rules.changesTo(wantedRules));
                    var restored = new Restored(finish(restorer), indexed);
                    if (first == null) first = restored;
                }
            }
            return Objects.requireNonNull(first);
        } catch (IOException | RuntimeException failure) {
            for (Path folder : begun) {
                BackupRestorer.undo(folder);
                if (absent.contains(folder)) Files.delete(folder);
            }
            throw failure;
        }
    }

    private ChainHead finish(BackupRestorer restorer) {
        return knowsAncestry
                ? restorer.finish(parent, parentsLineage, parentDead)
                : restorer.finishSharingNothingWith(parent);
    }

    private void report(Restored restored, String next) {
        ChainHead head = restored.head();
        output.result(
                () -> "Restored %,d events%s. The nodes will index the last %,d. %s"
                        .formatted(head.position(), lastStampOf(head), head.position() - restored.indexed(), next),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("head", head.position())
                        .put("hash", head.hash().toString())
                        .put("indexed", restored.indexed()));
        if (!parentDead)
            output.note(
                    "Without --parent-dead this is a rehearsal: the cluster gets another id, and no client or reader of the old one follows it.");
        else if (!knowsAncestry && !hasDamagedLineage) output.note(place + NO_ANCESTRY);
    }

    static String lastStampOf(ChainHead head) {
        return head.position() == 0 ? "" : ", the last from " + Instant.ofEpochMilli(head.timestampMillis());
    }

    private interface Filling {
        /** Gives the consumer the batches, and returns the position through which it has put an index into the folder. */
        long fill(Path folder, RestorePoint point, KeptLog kept, Consumer<Batch> consumer) throws IOException;
    }

    private record Restored(ChainHead head, long indexed) {}
}
