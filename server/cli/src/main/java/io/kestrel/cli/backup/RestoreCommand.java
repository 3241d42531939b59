package io.kestrel.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.log.backup.BackupManifest;
import io.kestrel.log.backup.BackupReader;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.BackupRestorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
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
            "Make the data folders of a new cluster from a backup.",
            "Positions, timestamps and idempotency keys survive. The cluster gets a new history id, so old nodes cannot join it and clients of the old one are told."
        },
        footer = """

        Examples:
          kestrel restore /backups/tickets --dir data      then 'kestrel up'
          kestrel restore /backups/tickets --data /var/lib/kestrel
              on every voter; then start them all, and run 'kestrel init' once""")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Runnable {
    @Parameters(paramLabel = "FOLDER", description = "The backup.")
    Path backup;

    @Option(names = "--data", paramLabel = "DIR", description = "One voter's data folder. It must be empty.")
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

    @Mixin
    Output output = new Output();

    private final Job job = new Job();

    @Override
    public void run() {
        if ((data == null) == (dir == null))
            throw CommandFailure.invalid("Say where to restore to, with either --data or --dir.");
        if (through != null && through < 0) throw CommandFailure.invalid("--through must be 0 or more.");
        job.run(output, this::restore);
    }

    private void restore() throws IOException {
        Consumer<Consumer<Batch>> batches = chooseBatches();
        // Reading it twice costs less than half-filled folders would, in an hour when nobody is calm.
        batches.accept(job::passed);
        if (data != null) {
            report(
                    fill(data, batches),
                    "Do the same on every other voter, start them all, and run 'kestrel init' once.");
            return;
        }
        LocalCluster cluster = newCluster(Objects.requireNonNull(dir));
        ChainHead head = ChainHead.EMPTY;
        for (LocalNode node : cluster.nodes()) head = fill(node.dataDir(), batches);
        cluster.save();
        cluster.close();
        report(head, "Start the new cluster with 'kestrel up --dir " + dir + "'.");
    }

    private Consumer<Consumer<Batch>> chooseBatches() {
        if (through instanceof Long position) {
            job.begin("checking", position);
            return reader -> BackupReader.readThrough(backup, position, reader);
        }
        BackupManifest manifest = BackupReader.requireFinished(backup);
        job.begin("checking", manifest.saved().position());
        return reader -> BackupReader.readAll(backup, manifest, reader);
    }

    private LocalCluster newCluster(Path in) {
        ClusterOptions options = UpCommand.shape(in, nodes, 0, basePort);
        if (Files.exists(in.resolve(ClusterFile.NAME))) {
            throw new CommandFailure(
                    ExitCode.FAILED, in + " holds a cluster, and a restore overwrites nothing. Choose another folder.");
        }
        return LocalCluster.prepare(options);
    }

    private ChainHead fill(Path folder, Consumer<Consumer<Batch>> batches) throws IOException {
        job.again("writing " + folder);
        try (BackupRestorer restoration = BackupRestorer.begin(folder)) {
            batches.accept(batch -> {
                restoration.add(batch);
                job.passed(batch);
            });
            return restoration.finish();
        }
    }

    private void report(ChainHead head, String next) {
        String last = head.position() == 0 ? "" : ", the last from " + Instant.ofEpochMilli(head.timestampMillis());
        output.result(
                () -> "Restored %,d events%s. %s".formatted(head.position(), last, next),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("head", head.position())
                        .put("hash", head.hash().toString()));
    }
}
