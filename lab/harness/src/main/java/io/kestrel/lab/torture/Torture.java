package io.kestrel.lab.torture;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import io.kestrel.lab.check.Checker;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.torture.load.Keyring;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Target;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A long run is a series of rounds, each with a new cluster and the next seed, so that a violation is reported soon
 * and its evidence stays small. A seed fixes the choices made, but not the timing of real processes.
 */
public final class Torture {

    private static final String HISTORY = "history";
    private static final Duration LONGEST_ROUND = Duration.ofMinutes(4);
    private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(90);
    /** A cluster that did not heal has failed already; this is only to salvage what it can still tell. */
    private static final Duration TIME_TO_SALVAGE = Duration.ofSeconds(5);

    private Torture() {}

    /** Stops at the first round with a violation, and keeps that round's folder. */
    public static Verdict run(TortureOptions options, Consumer<String> progress) throws IOException {
        return run(options, 0, progress);
    }

    /**
     * For a round of a few seconds, which on a slow machine could be over before its clients have got going.
     *
     * @param appendsBeforeFaults how many must have been acknowledged before the first fault
     */
    public static Verdict run(TortureOptions options, int appendsBeforeFaults, Consumer<String> progress)
            throws IOException {
        ClassPreloader.run();
        var total = new Verdict();
        long rounds = Math.ceilDiv(options.length().toMillis(), LONGEST_ROUND.toMillis());
        for (int i = 0; i < rounds && total.passed(); i++) {
            TortureOptions round =
                    options.forRound(options.seed() + i, options.length().dividedBy(rounds));
            progress.accept("Round %d of %d: seed %d, %d voters, %d read replicas%s, in %s"
                    .formatted(
                            i + 1,
                            rounds,
                            round.seed(),
                            round.nodes(),
                            round.replicas(),
                            round.secure() ? ", TLS and tokens" : "",
                            round.folder()));
            Folders.delete(round.folder());
            playRound(round, appendsBeforeFaults, progress);
            total.add(judge(round, progress));
        }
        return total;
    }

    /** Drives and checks a cluster that others started and others break. Nobody else may append to it meanwhile. */
    public static Verdict runAgainst(List<Target> targets, TortureOptions options, Consumer<String> progress)
            throws IOException {
        ClassPreloader.run();
        TortureOptions round = options.forRound(options.seed(), options.length());
        Folders.delete(round.folder());
        var dice = RoundDice.of(round.seed());
        try (var history = new HistoryWriter(round.folder().resolve(HISTORY));
                var workload = new Workload(targets, Keyring.empty(), round.rate(), history, dice.workload())) {
            begin(round, workload, history, false);
            long end = System.nanoTime() + round.length().toNanos();
            while (!Patience.within(Duration.ofSeconds(5), () -> System.nanoTime() - end > 0)) {
                progress.accept("%7.1f s  %,d appends so far".formatted(history.now() / 1e6, workload.commits()));
            }
            progress.accept("The load has ended. Every fault must be healed now.");
            workload.settle(TIME_TO_SETTLE);
            progress.accept(workload.offered().describe());
            workload.awaitSubscribers(TIME_TO_SETTLE);
            workload.recordLogs(TIME_TO_SETTLE);
        }
        return judge(round, progress);
    }

    /** Judges a kept round again. */
    public static Verdict recheck(Path roundFolder) throws IOException {
        return Checker.judge(roundFolder.resolve(HISTORY));
    }

    private static void playRound(TortureOptions round, int appendsBeforeFaults, Consumer<String> progress)
            throws IOException {
        var dice = RoundDice.of(round.seed());
        try (var history = new HistoryWriter(round.folder().resolve(HISTORY));
                var timeline =
                        new PrintWriter(Files.newBufferedWriter(round.folder().resolve("timeline.txt")), true);
                var bucket = round.faults().contains(Fault.FAULTY_BUCKET) ? new BucketFaults(round) : null;
                var rig = new Rig(round, history, bucket);
                var workload = new Workload(
                        rig.votersAndReplicas().stream().map(Rig::targetOf).toList(),
                        rig.keys(),
                        round.rate(),
                        history,
                        dice.workload())) {
            Consumer<String> narrator = text -> {
                progress.accept("%7.1f s  %s".formatted(history.now() / 1e6, text));
                timeline.printf("%s %7.1f s  %s%n", Instant.now(), history.now() / 1e6, text);
            };
            var nemesis = new Nemesis(rig, workload, history, round.faults(), dice, narrator);
            begin(round, workload, history, true);
            if (!Patience.within(TIME_TO_SETTLE, () -> workload.commits() >= appendsBeforeFaults))
                throw new ClusterException(
                        "Before any fault, only " + workload.commits() + " appends were acknowledged.");
            boolean whole = nemesis.rage(round.length())
                    && nemesis.swapASegment(dice.swappedSegment())
                    && nemesis.forkALog(dice.forkedLog())
                    && nemesis.sickenAVoter(dice.sickNode())
                    && nemesis.swapInASpare(dice.spareSwap())
                    && nemesis.promoteTheReplicas(
                            round.folder().resolve("promoted"), bucket == null ? null : bucket.location());

            boolean mayServe = whole || nemesis.replacementFailed();
            Duration patience = mayServe ? TIME_TO_SETTLE : TIME_TO_SALVAGE;
            if (whole) workload.makeRareCalls(round.isLight());
            narrator.accept("settling every call");
            workload.settle(patience);
            narrator.accept(workload.offered().describe());
            workload.awaitSubscribers(patience);
            if (whole) workload.probes().lookUpFirstKeys();
            if (whole) workload.probes().countTags();
            if (whole) nemesis.damageUnread();
            narrator.accept("reading every node's log");
            workload.recordLogs(patience);
            if (mayServe && bucket != null)
                bucket.check(nemesis::hashOfTheLog, nemesis.damagedIndexFiles(), history, narrator);

            if (whole) nemesis.checkThePromotion();
            if (whole) nemesis.wipeAMajority();
            if (whole) nemesis.acceptALoss();
        }
    }

    private static void begin(TortureOptions round, Workload workload, HistoryWriter history, boolean faultsKnown) {
        var head = new AtomicReference<Position>();
        boolean answered = Patience.within(TIME_TO_SETTLE, () -> {
            workload.nodes().stream()
                    .flatMap(node -> workload.freshHead(node).stream())
                    .findFirst()
                    .ifPresent(head::set);
            return head.get() != null;
        });
        if (!answered)
            throw new ClusterException("The cluster answers no fresh read. Is it founded, with a majority up?");
        long earlierEvents = Objects.requireNonNull(head.get()).value();
        history.record(new Fact.Began(round.seed(), earlierEvents, faultsKnown, true));
        workload.start(round.rate(), earlierEvents);
    }

    private static Verdict judge(TortureOptions round, Consumer<String> progress) throws IOException {
        Verdict verdict = recheck(round.folder());
        if (verdict.passed() && !round.keep()) {
            Folders.delete(round.folder());
        } else {
            Files.writeString(round.folder().resolve("verdict.txt"), verdict.report());
            progress.accept("The evidence is in " + round.folder());
        }
        progress.accept("Seed " + round.seed() + (verdict.passed() ? " passed." : " FAILED: " + verdict.broken()));
        return verdict;
    }
}
