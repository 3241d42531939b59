package io.kestrel.lab.bench.interfaces;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.ClientRuntime;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.LogAudit;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.audit.TicketRules;
import io.kestrel.tickets.Rules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Times the commands that copy a whole log out of a cluster and into a new one, each as a process of its own. A node is
 * then started on the copy and audited against the same ledger, which checks both commands.
 */
record Copying(Run run, TestBed bed, Size size) {
    private static final Duration LIMIT = Duration.ofMinutes(30);

    /** The load must have stopped. */
    List<Cell> measure() {
        String connect = String.join(",", bed.addressList());
        Path export = run.newFolder("export.jsonl");
        Path backup = run.newFolder("backup");
        List<Cell> cells = new ArrayList<>();
        cells.add(time(
                "export",
                "out",
                Child.kestrel("read", "--export", "--connect", connect).redirectOutput(export.toFile())));
        cells.add(load("import", export, cells.getLast()));
        cells.add(time("backup", "out", Child.kestrel("backup", backup.toString(), "--connect", connect)));
        cells.add(load("restore", backup, cells.getLast()));
        return cells;
    }

    private Cell load(String command, Path source, Cell madeBy) {
        Path folder = run.newFolder(command);
        try {
            if (!madeBy.isMeasured()) {
                Cell cell = cell(command, "in");
                cell.remark("It had no input, since '" + madeBy.name + "' failed.");
                return cell;
            }
            Cell cell = time(
                    command,
                    "in",
                    Child.kestrel(
                            command,
                            source.toString(),
                            "--dir",
                            folder.toString(),
                            "--nodes",
                            "1",
                            "--base-port",
                            "0"));
            if (cell.isMeasured()) audit(cell, folder);
            return cell;
        } finally {
            Folders.delete(source);
            Folders.delete(folder);
        }
    }

    private void audit(Cell cell, Path folder) {
        ClusterOptions options =
                ClusterOptions.in(folder).nodes(1).jvmFlags(_ -> run.options().nodeJvmFlags());
        try (LocalCluster copy = LocalCluster.start(options);
                ClientRuntime runtime = ClientRuntime.start(1)) {
            List<NodeCopy> nodes =
                    List.of(new NodeCopy(runtime, copy.grpcAddresses().getFirst()));
            List<String> violations = new LogAudit(bed.ledger(), nodes, new TicketRules(Rules.STANDARD)).run(LIMIT);
            run.report()
                    .audited(violations.stream()
                            .map(violation -> "after '" + cell.name + "', " + violation)
                            .toList());
        }
    }

    private Cell time(String name, String direction, ProcessBuilder command) {
        Cell cell = cell(name, direction);
        run.say("Measuring " + cell.name);
        Path log = run.keptFolder(name + "-" + size.label() + ".log").toAbsolutePath();
        boolean printsItsResult = command.redirectOutput().file() != null;
        long start = System.nanoTime();
        try (var child = new Child(command, log, printsItsResult)) {
            Process process = child.process();
            process.onExit()
                    .completeOnTimeout(process, LIMIT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            if (process.isAlive() || process.exitValue() != 0) {
                cell.unanswered++;
                cell.remark(String.valueOf(
                        child.failure("The command failed, or took too long").getMessage()));
            } else {
                cell.perSecond = bed.ledger().highestAcknowledged() / ((System.nanoTime() - start) / 1e9);
                cell.remark(
                        "One command, so there are no percentiles. Its rate is in events, the start of its JVM included.");
            }
        }
        return cell;
    }

    private Cell cell(String name, String direction) {
        return new Cell(name + " " + size.label(), direction + " " + size.label());
    }
}
