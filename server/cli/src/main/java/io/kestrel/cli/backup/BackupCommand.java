package io.kestrel.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.BatchAppender;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.remote.BatchSource;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.backup.BackupManifest;
import io.kestrel.log.backup.BackupReader;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        sortOptions = false,
        description = {
            "Copy a running cluster's events into a folder or a bucket, or check a copy.",
            "It holds every append acknowledged before it began. Run again on the same place, it fetches only what is new. For a backup that the cluster keeps current by itself, give its nodes --archive."
        },
        footer = """

        Examples:
          kestrel backup /backups/tickets --connect 10.0.0.2:50051
          kestrel backup /backups/tickets --quick     often, between full checks
          kestrel backup s3://acme/tickets --check    needs no cluster""")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Runnable {
    /** A segment is gathered in memory. */
    private static final long SEGMENT_BYTES = 32 << 20;

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Parameters(
            paramLabel = "PLACE",
            description = "Empty, or an earlier backup of the same cluster: " + ArchiveLocation.FORMS + ".")
    ArchiveLocation place;

    @Option(names = "--check", description = "Only check the backup or the archive that is there.")
    boolean checkOnly;

    // Saves reading the whole backup again. Off because damage to earlier files then goes unnoticed. Turn it on for
    // frequent runs on a large backup, with a --check now and then. The gain was not measured, and no journal entry
    // covers it.
    @Option(names = "--quick", description = "Check the new files, but not those of earlier runs.")
    boolean quick;

    // Gains a backup from a cluster that has no majority. Off because that backup may lack acknowledged events. Turn it
    // on to save what one node has when the others are lost. The gain was not measured, and no journal entry covers it.
    @Option(names = "--any", description = "Take what one node has committed, even if it lags or has no majority.")
    boolean any;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    private final Job job = new Job();

    @Override
    public void run() {
        job.run(output, place, () -> {
            if (EarlierFormat.folderAt(place) instanceof Path folder) {
                checkEarlierFormat(folder);
                return;
            }
            try (ObjectStore store = place.open()) {
                if (checkOnly) checkOnly(Archive.open(store, TIMEOUT));
                else backUp(store);
            }
        });
    }

    private void checkEarlierFormat(Path folder) {
        if (!checkOnly) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    folder
                            + " is a backup in an earlier format. It can be checked and restored, but not added to. Choose another place.");
        }
        BackupManifest manifest = BackupReader.requireFinished(folder);
        job.begin("checking", manifest.saved().position());
        BackupReader.readAll(folder, manifest, job::passed);
        report(manifest.history(), manifest.saved(), 0, true);
        noteTheUnknownAncestry();
    }

    private void checkOnly(Archive archive) throws IOException {
        archive.requireFinished();
        ChainHead head = checkLog(archive, ArchiveReader.START);
        archive.checkLineage();
        job.again("checking the newest index checkpoint");
        archive.indexes().checkNewest();
        report(archive.history(), head, 0, true);
        if (!archive.namesItsAncestors()) noteTheUnknownAncestry();
    }

    /** No fault, since that is how earlier releases wrote a sound backup. */
    private void noteTheUnknownAncestry() {
        output.note(place
                + " does not say which histories came before its own. So a restored cluster would have another id, and no reader "
                + "or stored position would carry on. If the cluster still runs, back it up again.");
    }

    private void backUp(ObjectStore store) throws IOException {
        long target;
        UUID history;
        List<String> addresses;
        int format;
        try (KestrelClient client = connection.open()) {
            target = client.read(Read.of(Selection.count(Query.ALL)).with(any ? Consistency.ANY : Consistency.FRESH))
                    .head()
                    .value();
            NodeStatus status = client.status();
            history = client.history().orElseGet(() -> Objects.requireNonNull(status.history()));
            addresses = BatchSource.addressesOf(connection, status);
            format = formatIn(status);
        }
        Archive archive;
        Fingerprint earlier;
        BatchAppender appender;
        try (var source = new BatchSource(connection, addresses, history, connection.timeoutOr(TIMEOUT))) {
            Lineage lineage = source.after(ChainHead.EMPTY, false, false).lineage();
            if (lineage != null) carryOn(store, source, lineage);
            archive = Archive.toExtend(history, Archive.Kind.BACKUP, store, TIMEOUT);
            earlier = ArchiveReader.endOf(archive.log());
            appender = new BatchAppender(archive.log(), earlier, SEGMENT_BYTES);
            // First, since the cluster's id depends on it, and even an unfinished backup can be restored.
            if (lineage != null) store(lineage, archive);
            archive.markFormat(format);
            fetch(source, appender, target);
        }
        if (format < EntryFormat.NEWEST) markAnyLaterFormat(archive);
        ChainHead head = checkLog(archive, quick ? earlier : ArchiveReader.START);
        if (head.isBefore(appender.head()))
            throw new CommandFailure(ExitCode.FAILED, place + " does not hold what was written to it.");
        report(history, head, head.position() - earlier.chain().position(), !quick);
    }

    private static int formatIn(NodeStatus status) {
        return status.details().get("entryFormat") instanceof Number format ? format.intValue() : EntryFormat.OLDEST;
    }

    /** An upgrade may have ended while the batches were fetched. */
    private void markAnyLaterFormat(Archive archive) throws IOException {
        try (KestrelClient client = connection.open()) {
            archive.markFormat(formatIn(client.status()));
        } catch (UnavailableException _) {
            output.note(
                    "The cluster no longer says which entry format it writes, so restore this with this release or a later one.");
        }
    }

    /** A history that began with a plain vouch adds to the earlier one's backup, if the cluster has all of that. */
    private void carryOn(ObjectStore store, BatchSource source, Lineage lineage) throws IOException {
        if (!(Archive.ofAnyHistory(Archive.Kind.BACKUP, store, TIMEOUT) instanceof Archive found)) return;
        Fingerprint last = found.log().end().lastListed();
        if (!lineage.carriesOn(found.history(), last.chain())) return;
        BatchSource.Page rest = source.after(last.chain(), false, !any);
        new BatchAppender(found.log(), last, SEGMENT_BYTES).requireGoesOnFromTheLast(rest.batches(), rest.headHash());
        store(lineage, found);
    }

    private static void store(Lineage lineage, Archive archive) throws IOException {
        archive.carriedOnBy(lineage.history(), lineage.forks().size(), lineage.toBytes())
                .mendLineage(lineage.toBytes());
    }

    private void fetch(BatchSource source, BatchAppender appender, long target) throws IOException {
        long had = appender.lastStored().chain().position();
        if (target < had) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    ("The backup reaches position %d, but the cluster only %d. Nothing was changed. "
                                    + "If the cluster has lost data, keep this backup and choose another place for new ones.")
                            .formatted(had, target));
        }
        if (appender.hasGap()) {
            BatchSource.Page rest = source.after(appender.lastStored().chain(), false, !any);
            appender.requireGoesOnFromTheLast(rest.batches(), rest.headHash());
        }
        job.begin("copying", target);
        // Closed keys and rule changes may follow the last event, so it goes on to the next event or to a fresh head.
        for (boolean complete = false; !complete && appender.head().position() <= target; ) {
            boolean hasEvents = appender.head().position() == target;
            BatchSource.Page page = source.after(appender.head(), !hasEvents, hasEvents && !any);
            if (page.batches().isEmpty()) appender.requireEndsWith(page.headHash());
            for (Batch batch : page.batches()) {
                appender.add(batch);
                job.passed(batch);
            }
            complete = hasEvents && appender.head().hash().toString().equals(page.headHash());
        }
        appender.finish();
    }

    /** Returns the end of the log. */
    private ChainHead checkLog(Archive archive, Fingerprint after) throws IOException {
        job.begin("checking", ArchiveReader.endOf(archive.log()).chain().position());
        var reader = ArchiveReader.checking(archive.log(), after);
        ChainHead head = after.chain();
        while (reader.next() instanceof Batch batch) {
            job.passed(batch);
            head = batch.head();
        }
        return head;
    }

    private void report(UUID history, ChainHead head, long added, boolean allChecked) {
        String last =
                head.position() == 0 ? "" : " The last is from " + Instant.ofEpochMilli(head.timestampMillis()) + ".";
        output.result(
                () -> "%s holds %,d events of history %s, %,d of them new. %s checked.%s"
                        .formatted(
                                place,
                                head.position(),
                                history,
                                added,
                                allChecked ? "All are" : "The new ones are",
                                last),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("history", history.toString())
                        .put("head", head.position())
                        .put("hash", head.hash().toString())
                        .put("added", added)
                        .put("allChecked", allChecked));
    }
}
