package io.kestrel.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.remote.BatchSource;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.client.KestrelClient;
import io.kestrel.log.backup.BackupManifest;
import io.kestrel.log.backup.BackupReader;
import io.kestrel.log.backup.BackupWriter;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
            "Copy a running cluster's events into a folder, and check the copy.",
            "It holds every append acknowledged before it began. Run again on the same folder, it fetches only what is new."
        },
        footer = """

        Examples:
          kestrel backup /backups/tickets --connect 10.0.0.2:50051
          kestrel backup /backups/tickets --quick     often, between full checks
          kestrel backup /backups/tickets --check     needs no cluster""")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Runnable {
    private static final long FILE_BYTES = 128 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Parameters(paramLabel = "FOLDER", description = "Empty, or an earlier backup of the same cluster.")
    Path folder;

    @Option(names = "--check", description = "Only check the backup that is there.")
    boolean checkOnly;

    @Option(names = "--quick", description = "Check the new files, but not those of earlier runs.")
    boolean quick;

    @Option(names = "--any", description = "Take what one node has committed, even if it lags or has no majority.")
    boolean any;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    private final Job job = new Job();

    @Override
    public void run() {
        job.run(output, checkOnly ? this::checkOnly : this::backUp);
    }

    private void checkOnly() {
        BackupManifest manifest = BackupReader.requireFinished(folder);
        checkFiles(manifest);
        report(manifest, 0, true);
    }

    private void backUp() throws IOException {
        long target;
        UUID history;
        List<String> addresses;
        try (KestrelClient client = connection.open()) {
            target = client.read(Read.of(Selection.count(Query.ALL)).with(any ? Consistency.ANY : Consistency.FRESH))
                    .head()
                    .value();
            NodeStatus status = client.status();
            history = client.history().orElseGet(() -> Objects.requireNonNull(status.history()));
            addresses = BatchSource.addressesOf(connection, status);
        }
        try (var writer = BackupWriter.open(folder, history, FILE_BYTES);
                var source = new BatchSource(connection, addresses, history, connection.timeoutOr(PATIENCE))) {
            BackupManifest earlier = writer.manifest();
            if (!quick) checkFiles(earlier);
            fetch(source, writer, target);
            report(writer.manifest(), writer.head().position() - earlier.saved().position(), !quick);
        }
    }

    private void fetch(BatchSource source, BackupWriter writer, long target) throws IOException {
        long had = writer.head().position();
        if (target < had) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    ("The backup reaches position %d, but the cluster only %d. Nothing was changed. "
                                    + "If the cluster has lost data, keep this folder and choose another for new backups.")
                            .formatted(had, target));
        }
        job.begin("copying", target);
        // Closed keys and rule changes may follow the last event, so it goes on to the next event or to a fresh head.
        for (boolean complete = false; !complete && writer.head().position() <= target; ) {
            boolean hasEvents = writer.head().position() == target;
            BatchSource.Page page = source.after(writer.head(), !hasEvents, hasEvents && !any);
            if (page.batches().isEmpty()) writer.requireEndsWith(page.headHash());
            for (Batch batch : page.batches()) {
                writer.add(batch);
                job.passed(batch);
            }
            complete = hasEvents && writer.head().hash().toString().equals(page.headHash());
        }
        writer.finish();
    }

    private void checkFiles(BackupManifest manifest) {
        job.begin("checking", manifest.saved().position());
        BackupReader.readAll(folder, manifest, job::passed);
    }

    private void report(BackupManifest manifest, long added, boolean allChecked) {
        ChainHead head = manifest.saved();
        output.result(
                () -> "%s holds %,d events of history %s, %,d of them new. %s checked."
                        .formatted(
                                folder,
                                head.position(),
                                manifest.history(),
                                added,
                                allChecked ? "All are" : "The new ones are"),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("history", manifest.history().toString())
                        .put("head", head.position())
                        .put("hash", head.hash().toString())
                        .put("added", added)
                        .put("allChecked", allChecked));
    }
}
