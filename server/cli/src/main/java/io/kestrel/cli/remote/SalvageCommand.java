package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.repair.LogSalvage;
import io.kestrel.log.segment.SetAsideFile;
import io.kestrel.node.heal.FolderCheck;
import io.kestrel.node.promotion.LogSwap;
import io.kestrel.node.salvage.CutFile;
import io.kestrel.node.salvage.CutName;
import io.kestrel.node.salvage.SetAsideSurvey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        sortOptions = false,
        description = "Print the events that a node has cut from its log, or those of a folder that was given up.",
        footer = """

        It prints the lines of 'kestrel read --export', which 'kestrel import' reads. It needs
        no cluster, and changes nothing unless --clear is given.

        Examples:
          kestrel salvage /var/lib/kestrel/cut/41-57.93.HASH.lost > lost.jsonl
          kestrel salvage /var/lib/kestrel/cut/41-57.93.HASH.lost --clear
          kestrel salvage /mnt/old-disk/kestrel --after 40 > lost.jsonl

        Exit codes:
          0 all was printed, 1 some is damaged or left out, 2 invalid""")
@SuppressWarnings("NullAway.Init")
public final class SalvageCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "PATH",
            description = "A file in a node's folder cut/ or log/damaged/, or a stopped node's data folder.")
    Path path;

    @Option(names = "--after", paramLabel = "POSITION", description = "Leave out the events up to this position.")
    long after;

    @Option(
            names = "--clear",
            description = "Print nothing, and end the alarm that this file raises. The file is kept.")
    boolean clear;

    @Mixin
    Output output = new Output();

    private final List<String> problems = new ArrayList<>();
    private @Nullable Batch last;

    @Override
    public Integer call() {
        try {
            return salvage();
        } catch (RuntimeException failure) {
            if (!clear) HistoryLines.printFailure(output);
            throw failure;
        }
    }

    private int salvage() {
        if (after < 0) throw new CommandFailure(ExitCode.INVALID, "--after cannot be negative.");
        if (!Files.exists(path)) throw new CommandFailure(ExitCode.INVALID, "There is no file or folder " + path + ".");
        try {
            if (clear) clearTheAlarm();
            else printAll();
        } catch (IOException e) {
            throw new CommandFailure(ExitCode.FAILED, "Cannot " + (clear ? "rename " : "read ") + path + ": " + e);
        }
        return problems.isEmpty() ? ExitCode.OK : ExitCode.FAILED;
    }

    private void clearTheAlarm() throws IOException {
        if (!(CutName.of(path) instanceof CutName name) || name.state() != CutName.State.LOST) {
            throw new CommandFailure(
                    ExitCode.INVALID, path + " raises no alarm. Give --clear the file that the node's status names.");
        }
        Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
        output.note("The alarm is over. The file is now " + name.moveTo(CutName.State.CLEARED, folder) + ".");
    }

    private void printAll() throws IOException {
        boolean isFolder = Files.isDirectory(path);
        var lines = new HistoryLines(after, isFolder && numbersEvents(), output);
        Consumer<Batch> print = batch -> {
            if (last != null || isFolder) noteAGapBefore(batch);
            else output.note("It follows the batch with the hash " + batch.previousHash() + ".");
            last = batch;
            lines.add(batch);
        };
        try {
            if (isFolder) readFolder(print);
            else if (SetAsideFile.named(path).orElse(null) instanceof SetAsideFile file)
                problems.addAll(file.read(print));
            else problems.addAll(CutFile.read(path, print));
        } catch (IOException | RuntimeException failure) {
            lines.breakOff();
            throw failure;
        }
        if (problems.isEmpty()) lines.finish();
        else lines.breakOff();
        problems.forEach(problem -> output.note("problem: " + problem));
        output.note("Printed %,d events and %,d other records. The last ones may never have been acknowledged."
                .formatted(lines.events(), lines.records()));
    }

    private boolean numbersEvents() {
        try {
            return FormatFile.inspect(path, EntryFormat.NEWEST).format() >= EntryFormat.ELAPSED_TIME;
        } catch (RuntimeException _) {
            // Nothing that is wrong with another file may keep the log from being read.
            return false;
        }
    }

    private void readFolder(Consumer<Batch> print) throws IOException {
        FolderCheck.requireStopped(path, "Stop it, or export from it with 'kestrel read --export'.");
        var setAside = new SetAsideSurvey(path, after);
        LogSalvage.Summary log = LogSalvage.read(path.resolve("log"), after, print.andThen(setAside::seenElsewhere));
        problems.addAll(log.problems());
        if (new LogSwap(path.resolve("log")).isHalfDone())
            problems.add(
                    "a promotion broke off as it replaced this log; run 'kestrel promote' again, and then salvage it");
        for (Path file : problems.isEmpty() ? setAside.withBatchesOfTheirOwn() : setAside.withBatches())
            problems.add("entries were set aside that this log may lack; salvage " + file + " too");
        output.note(
                "Its log ends in term %d. Another node's may hold acknowledged events that it lacks, even if that is shorter."
                        .formatted(log.lastTerm()));
        Path cut = CutName.folderIn(path);
        for (CutName name : CutName.allIn(cut)) {
            boolean wasCommitted = name.state() == CutName.State.LOST || name.state() == CutName.State.UNCHECKED;
            if (wasCommitted && name.lastPosition() >= after)
                problems.add("committed entries were cut from this log; salvage " + name.in(cut) + " too");
            else output.note("What it had cut earlier is in " + name.in(cut) + ".");
        }
    }

    /** Records take no position, so those that a missing batch has at {@code --after} itself are wanted too. */
    private void noteAGapBefore(Batch batch) {
        ChainHead reached = last == null ? ChainHead.EMPTY : last.head();
        long before = batch.firstPosition() - 1;
        if (reached.accepts(batch) || Math.max(before, reached.position()) < after) return;
        long missingFrom = Math.max(after, reached.position()) + 1;
        problems.add(
                missingFrom <= before
                        ? "positions %d to %d are missing".formatted(missingFrom, before)
                        : "the hash chain breaks after position %d, so records may be missing there".formatted(before));
    }
}
