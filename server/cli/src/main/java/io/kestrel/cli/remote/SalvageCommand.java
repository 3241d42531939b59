package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.node.heal.FolderCheck;
import io.kestrel.node.salvage.CutFile;
import io.kestrel.node.salvage.CutName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        sortOptions = false,
        description = "Print the events that a node has cut from its log, or those of a folder that was given up.",
        footer = """

        It prints one event a line, with its key, as 'kestrel import' reads them. It needs
        no cluster, and changes nothing unless --clear is given.

        Examples:
          kestrel salvage /var/lib/kestrel/cut/41-57.93.HASH.lost > lost.jsonl
          kestrel salvage /var/lib/kestrel/cut/41-57.93.HASH.lost --clear
          kestrel salvage /mnt/old-disk/kestrel --after 40 > lost.jsonl

        Exit codes:
          0 all was printed, 1 some is damaged or unreadable, 2 invalid""")
@SuppressWarnings("NullAway.Init")
public final class SalvageCommand implements Callable<Integer> {
    @Parameters(paramLabel = "PATH", description = "A file in a node's folder cut/, or a stopped node's data folder.")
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
    private long events;
    private long closedKeys;
    private long reached = -1;

    @Override
    public Integer call() {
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
        if (Files.isDirectory(path)) printFolder();
        else problems.addAll(CutFile.read(path, this::print));
        if (closedKeys > 0) output.note("It also closes %,d keys, which take no position.".formatted(closedKeys));
        problems.forEach(problem -> output.note("problem: " + problem));
        output.note("Printed %,d events. The last ones may never have been acknowledged.".formatted(events));
    }

    private void printFolder() throws IOException {
        FolderCheck.requireStopped(path, "Stop it, or export from it with 'kestrel read --export'.");
        problems.addAll(LogCheck.of(path.resolve("log"), ChainHead.EMPTY, _ -> {}, this::print)
                .problems());
        Path cut = CutName.folderIn(path);
        for (CutName name : CutName.allIn(cut)) output.note("What it had cut earlier is in " + name.in(cut) + ".");
    }

    private void print(Batch batch) {
        long missingFrom = Math.max(after, reached) + 1;
        if (reached >= 0 && batch.firstPosition() > missingFrom)
            problems.add("positions %d to %d are missing".formatted(missingFrom, batch.firstPosition() - 1));
        reached = batch.lastPosition();
        // A batch of control records alone lies after its last position.
        if (reached < after || (reached == after && batch.eventCount() > 0)) return;
        Export.print(batch, after, reached, output);
        events += reached - Math.max(after, batch.firstPosition() - 1);
        batch.forEachControlRecord(this::describe);
    }

    private void describe(ControlRecord record) {
        switch (record) {
            case ControlRecord.KeyClosed _ -> closedKeys++;
            case ControlRecord.RuleAdded added -> noteRule("sets", added.rule().toString());
            case ControlRecord.RuleRemoved removed -> noteRule("removes", removed.name());
            case ControlRecord.RowSet _, ControlRecord.RowRemoved _ -> {}
            case ControlRecord.FollowUpEnded _ -> {}
        }
    }

    private void noteRule(String verb, String rule) {
        output.note("After position %d it %s a rule: %s".formatted(reached, verb, EventFormat.printable(rule)));
    }
}
