package io.kestrel.cli.importing;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.remote.EventFormat;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.importing.ImportException;
import io.kestrel.node.importing.ImportFolder;
import io.kestrel.node.importing.ImportOptions;
import io.kestrel.node.importing.Importer;
import io.kestrel.node.importing.StatedEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        sortOptions = false,
        description = {
            "Make the data folder of a new cluster from a history in JSON lines.",
            "Order, timestamps, ids and idempotency keys survive. Run it again to resume, or to add what the source has gained, until the cluster is founded."
        },
        footer = """

            A line, in which only timestamp and type are required:
              {"position":1,"timestamp":"2024-05-17T09:30:00Z","type":"SeatSold",
               "tags":["seat:A1"],"data":"...","key":"order-17","appendSize":1}

            Examples:
              kestrel import history.jsonl.gz --dir data --expect 5000 --no-rules
                                                              then 'kestrel up'
              kestrel read --export | kestrel import - --data /var/lib/kestrel
              kestrel import --check --data /var/lib/kestrel  on each voter with a copy""")
public final class ImportCommand implements Runnable {
    private static final String NOT_ENDED =
            "Nothing shows that the source ends there, so no cluster is founded on it until "
                    + "a last run has --expect COUNT and one of --rules FILE, --keep-rules and --no-rules.";

    @Parameters(paramLabel = "FILE", description = "In order, plain or gzip. '-' is standard input.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--data", paramLabel = "DIR", description = "One voter's data folder: empty, or an earlier import.")
    @Nullable
    Path data;

    @Option(names = "--dir", paramLabel = "DIR", description = "Or a folder for 'kestrel up'.")
    @Nullable
    Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "With a new --dir: the number of voters. Default: 3.")
    int nodes = 3;

    @Option(names = "--base-port", paramLabel = "PORT", description = "With a new --dir: as for 'kestrel up'.")
    int basePort = UpCommand.DEFAULT_BASE_PORT;

    @Option(
            names = "--after",
            paramLabel = "POSITION",
            description = "The source begins after this position. Default: as its first line says, or else 0.")
    @Nullable
    Long after;

    @Option(
            names = "--expect",
            paramLabel = "EVENTS",
            description =
                    "Fail unless the whole history has so many. Unless the source is an export of Kestrel, the last run needs this and a word on rules.")
    @Nullable
    Long expect;

    @Mixin
    RulesChoice rulesChoice = new RulesChoice();

    // Lets a history in whose timestamps go backwards. Off because it changes them, which the operator must choose.
    // Turn it on, in every run, if the import is refused for that. The gain was not measured, and no journal entry
    // covers it.
    @Option(
            names = "--raise-timestamps",
            description = "Give an event that is older than the one before it that one's timestamp.")
    boolean raiseTimestamps;

    @Option(names = "--status", description = "Only say what --data holds, and print its last event.")
    boolean status;

    @Option(names = "--check", description = "Only check the log and the index in --data. A copy needs this.")
    boolean check;

    @Mixin
    Output output = new Output();

    private final ImportOptions options = ImportOptions.forThisProcess();
    private final ImportReporter reporter = new ImportReporter(output);

    @Override
    public void run() {
        if ((data == null) == (dir == null))
            throw CommandFailure.invalid("Say where to import to, with either --data or --dir.");
        boolean inspects = status || check;
        if (inspects != files.isEmpty() || (inspects && dir != null))
            throw CommandFailure.invalid(
                    "Give the files to import, or '-' for standard input. --status and --check take only --data.");
        Progress.during(this::explainFailures, output, reporter::describe);
    }

    private void explainFailures() {
        try {
            if (status || check) inspect(Objects.requireNonNull(data));
            else if (data != null) importInto(data);
            else importIntoLocalCluster(Objects.requireNonNull(dir));
        } catch (ImportException e) {
            throw failed(e.getMessage());
        } catch (DamagedLogException e) {
            throw failed(
                    ImportException.damagedLog(String.valueOf(e.getMessage())).getMessage());
        } catch (DamagedIndexException e) {
            throw failed("The index is damaged: " + e.getMessage() + ". Check the disk, and run the import again.");
        } catch (IOException | UncheckedIOException e) {
            throw failed(
                    "A file cannot be used (%s). Check the path, its permissions and the free space, and run the import again."
                            .formatted(e instanceof UncheckedIOException ? e.getCause() : e));
        }
    }

    private void importInto(Path folder) throws IOException {
        report(take(newRun(), folder), "Give every other voter the same, start them all, and run 'kestrel init' once.");
    }

    private void importIntoLocalCluster(Path in) throws IOException {
        ImportRun run = newRun();
        List<Path> folders = votersFoldersIn(in);
        ImportRun.Result result = take(run, folders.getFirst());
        for (Path copy : folders.subList(1, folders.size())) {
            reporter.step("copying to " + copy, 0, 0);
            ImportFolder.copy(folders.getFirst(), copy);
            try (var folder = ImportFolder.open(copy, options, reporter)) {
                folder.check();
            }
        }
        report(result, "Start the cluster with 'kestrel up --dir " + in + "'.");
    }

    /** A new cluster is described at once, so that a run that resumes finds the same voters. */
    private List<Path> votersFoldersIn(Path in) {
        var shape = UpCommand.shape(in, nodes, 0, basePort);
        Optional<ClusterFile> earlier = ClusterFile.readFrom(in);
        if (earlier.isEmpty()) UpCommand.requireNoNodesIn(in);
        else if (earlier.get().founded()) throw ImportException.alreadyFounded(in);
        LocalCluster cluster = LocalCluster.prepare(shape);
        // Only a new one may be saved or closed: another could be running.
        if (earlier.isEmpty()) {
            cluster.save();
            cluster.close();
        }
        return cluster.voters().stream().map(LocalNode::dataDir).toList();
    }

    private ImportRun newRun() {
        List<SourceFile> sources = files.stream().map(SourceFile::new).toList();
        sources.forEach(SourceFile::requireReadable);
        var settings = new Importer.Settings(
                SourceFile.identityOf(sources), notNegative("--after", after), raiseTimestamps, InstantSource.system());
        var stated = new StatedEnd(notNegative("--expect", expect), rulesChoice.isMade(), rulesChoice.read());
        return new ImportRun(sources, settings, stated, reporter);
    }

    private ImportRun.Result take(ImportRun run, Path path) throws IOException {
        try (var folder = ImportFolder.open(path, options, reporter)) {
            return run.into(folder);
        }
    }

    private void inspect(Path path) throws IOException {
        if (!ImportFolder.holdsAnImport(path))
            throw failed(path + " holds no import, or a cluster has been founded on it.");
        try (var folder = ImportFolder.open(path, options, reporter)) {
            if (check && !folder.isFinished())
                throw failed("The import in " + path
                        + " did not finish, or this is an incomplete copy. Run it again, or copy it again.");
            if (check) folder.check();
            String state = !folder.isFinished()
                    ? "The last run did not finish."
                    : !folder.isChecked()
                            ? "It is a copy, and needs --check."
                            : folder.hasProvenEnd() ? "A voter can start on it." : NOT_ENDED;
            ObjectNode json = describe(folder.head())
                    .put("finished", folder.isFinished())
                    .put("checked", folder.isChecked())
                    .put("ended", folder.hasProvenEnd());
            if (folder.lastEvent() instanceof StoredEvent last) json.set("last", EventFormat.toJson(last));
            String last = status && json.has("last")
                    ? "\nIts last event: "
                            + EventFormat.printable(json.get("last").toString())
                    : "";
            output.result(() -> path + " holds " + inWords(folder.head()) + ". " + state + last, () -> json);
        }
    }

    private void report(ImportRun.Result result, String next) {
        if (result.raisedTimestamps() > 0)
            output.note(String.format(Locale.ROOT, "%,d timestamps were raised.", result.raisedTimestamps()));
        Importer.Totals totals = result.totals();
        output.note(String.format(
                Locale.ROOT,
                "Rules in force: %,d. Closed keys: %,d. Pending follow-ups: %,d.",
                totals.rules(),
                totals.closedKeys(),
                totals.pendingFollowUps()));
        if (totals.rules() == 0 && totals.pendingFollowUps() > 0)
            output.note("Follow-ups that are due fire at the founding. If rules must judge them, import those first.");
        output.result(
                () -> String.format(
                        Locale.ROOT,
                        "Imported %,d events. The history has %s. %s",
                        result.added(),
                        inWords(result.head()),
                        result.hasProvenEnd() ? next : NOT_ENDED),
                () -> describe(result.head())
                        .put("added", result.added())
                        .put("ended", result.hasProvenEnd())
                        .put("rules", totals.rules())
                        .put("closedKeys", totals.closedKeys())
                        .put("pendingFollowUps", totals.pendingFollowUps())
                        .put("raisedTimestamps", result.raisedTimestamps()));
    }

    private static String inWords(ChainHead head) {
        return String.format(Locale.ROOT, "%,d events, with hash %s", head.position(), head.hash());
    }

    private static ObjectNode describe(ChainHead head) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("head", head.position())
                .put("hash", head.hash().toString());
    }

    private static OptionalLong notNegative(String option, @Nullable Long value) {
        if (value != null && value < 0) throw CommandFailure.invalid(option + " must be 0 or more.");
        return value == null ? OptionalLong.empty() : OptionalLong.of(value);
    }

    private static CommandFailure failed(@Nullable String message) {
        return new CommandFailure(ExitCode.FAILED, String.valueOf(message));
    }
}
