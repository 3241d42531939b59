package io.kestrel.lab.bench.scale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.NodeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * {@code bench recovery}: how long one voter with a long log takes to serve again, after each kind of audit and after a restore. Each
 * time includes the start of the processes, and begins with the files out of the page cache.
 */
public final class RecoveryScenario implements Scenario {
    private static final long FULL_EVENTS = 100_000_000;
    private static final double LEAST_AUDITED_PER_SECOND = 8_000_000;
    private static final double LEAST_RESTORED_PER_SECOND = 4_000_000;

    /** Of a whole audit's time, when it is killed. */
    private static final double KILLED_AT = 0.6;

    private static final Duration LONGEST_STALL = Duration.ofMinutes(5);

    private final List<String> violations = new ArrayList<>();

    @Override
    public String name() {
        return "recovery";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty())
            throw new ClusterException("It needs a node of its own. Leave out --connect.");
        long wanted = (long) Math.ceil(FULL_EVENTS * options.scale());
        // One folder and one backup, whatever --nodes says.
        run.requireDiskFor(1.5 * wanted / options.nodes(), CatchUpPlan.SMALL_DATA_BYTES);
        Path backup = run.newFolder("backup");
        Path folder = run.newFolder("cluster");
        ChainHead end;
        try (LocalCluster cluster = oneVoter(run, folder)) {
            LocalNode node = cluster.nodes().getFirst();
            long events =
                    Past.give(cluster, List.of(node), options.plan(), CatchUpPlan.SMALL_DATA_BYTES, wanted, run::say);
            end = batchEndAt(node, events);
            FolderSize size = FolderSize.of(node.dataDir(), events);
            run.report()
                    .figure("events", events)
                    .figure("cores", Runtime.getRuntime().availableProcessors())
                    .figure("dataMiB", size.dataMiB())
                    .figure("indexBytesPerEvent", size.indexBytesPerEvent());
            timeAudits(run, cluster, events);
            run.say("Making a backup");
            node.start();
            cluster.awaitMembers(LONGEST_STALL);
            String address = node.spec().grpc();
            run.report().figure("backupSeconds", command(run, "backup", backup.toString(), "--connect", address));
        } finally {
            run.keepLogs(folder);
            Folders.delete(folder);
        }
        timeRestore(run, backup, end);
        run.report().audited(violations);
    }

    private void timeAudits(Run run, LocalCluster cluster, long events) {
        LocalNode node = cluster.nodes().getFirst();
        Path index = node.dataDir().resolve("index");
        run.report().figure("plainStartSeconds", serveAndStop(run, cluster, events, "a plain start"));

        CheckedMark.dropFrom(index);
        double upgrade = serveAndStop(run, cluster, events, "the audit after an upgrade");
        report(run, "upgradeAudit", "audited after an upgrade", events, upgrade, LEAST_AUDITED_PER_SECOND);

        CheckedMark.disputeIn(index);
        double disputed = serveAndStop(run, cluster, events, "the audit after a dispute");
        report(run, "disputedAudit", "audited after a dispute", events, disputed, LEAST_AUDITED_PER_SECOND);

        CheckedMark.disputeIn(index);
        evict(run, node.dataDir());
        node.start();
        LockSupport.parkNanos((long) (KILLED_AT * disputed * 1e9));
        node.kill();
        run.report()
                .figure("killedAuditSeconds", KILLED_AT * disputed)
                .figure("resumedAuditSeconds", serveAndStop(run, cluster, events, "the rest of it, after a kill"));
    }

    private double serveAndStop(Run run, LocalCluster cluster, long events, String what) {
        LocalNode node = cluster.nodes().getFirst();
        run.say("Timing " + what);
        evict(run, node.dataDir());
        long start = System.nanoTime();
        node.start();
        cluster.awaitMembers(LONGEST_STALL);
        double seconds = secondsSince(start);
        check(node, events, what);
        node.stop();
        return seconds;
    }

    private void timeRestore(Run run, Path backup, ChainHead end) {
        run.say("Timing a restore");
        Path folder = run.newFolder("restored");
        evict(run, backup);
        long start = System.nanoTime();
        run.report()
                .figure(
                        "restoreCommandSeconds",
                        command(
                                run,
                                "restore",
                                backup.toString(),
                                "--dir",
                                folder.toString(),
                                "--nodes",
                                "1",
                                "--base-port",
                                "0"));
        try (LocalCluster cluster = oneVoter(run, folder)) {
            LocalNode node = cluster.nodes().getFirst();
            cluster.startAll();
            cluster.found();
            cluster.awaitMembers(LONGEST_STALL);
            report(run, "restore", "restored", end.position(), secondsSince(start), LEAST_RESTORED_PER_SECOND);
            check(node, end.position(), "a restore");
            node.stop();
            if (!batchEndAt(node, end.position()).equals(end)) violations.add("the restored log has another hash");
        } finally {
            run.keepLogs(folder);
        }
    }

    private void check(LocalNode node, long events, String after) {
        NodeStatus status = node.awaitReady();
        if (figureIn(status, "indexHead") != events)
            violations.add("after %s, the index does not end at position %d".formatted(after, events));
        if (figureIn(status, "indexRebuilds") != 0) violations.add("in " + after + ", a sound index was rebuilt");
        if (!CheckedMark.isIn(node.dataDir().resolve("index")))
            violations.add("after " + after + ", the node serves from an index that has not passed");
    }

    private static long figureIn(NodeStatus status, String name) {
        return status.details().get(name) instanceof Number number ? number.longValue() : -1;
    }

    private static void report(Run run, String figure, String what, long events, double seconds, double least) {
        run.report()
                .figure(figure + "Seconds", seconds)
                .figure(figure + "EventsPerSecond", events / seconds)
                .target(Target.atLeast("events a second " + what, events / seconds, least));
    }

    private static LocalCluster oneVoter(Run run, Path folder) {
        return LocalCluster.prepare(
                ClusterOptions.in(folder).nodes(1).jvmFlags(_ -> run.options().nodeJvmFlags(1)));
    }

    /** Its hash covers every event before it. The node must be down. */
    private static ChainHead batchEndAt(LocalNode node, long position) {
        try (var log = SegmentLog.open(node.dataDir().resolve("log"), LogOptions.defaults())) {
            return log.batchAt(position).head();
        }
    }

    private static void evict(Run run, Path folder) {
        PageCache.writeBack(folder);
        if (!PageCache.evictAllIn(folder)) run.report().note("The page cache could not be emptied.");
    }

    /** Returns the seconds that it took. */
    private static double command(Run run, String... arguments) {
        long start = System.nanoTime();
        Path log = run.keptFolder(arguments[0] + ".log").toAbsolutePath();
        try (var child = new Child(Child.kestrel(arguments), log, false)) {
            if (child.process().onExit().join().exitValue() != 0)
                throw child.failure("The " + arguments[0] + " failed");
        }
        return secondsSince(start);
    }

    private static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
