package io.kestrel.lab.bench.aged;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.floor.Floor;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.DiskReads;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Proc;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.onsale.Crowds;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.profile.Profile;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.lab.bench.scale.Episodes;
import io.kestrel.lab.bench.scale.FolderSize;
import io.kestrel.lab.bench.scale.HistoryScenario;
import io.kestrel.lab.bench.scale.PageCache;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/** {@code bench history --aged}: the on-sale turns, at its full rate, to fans and seats that the store has only on its disk. */
public final class AgedScenario implements Scenario {
    private static final Duration FIRST_SECOND = Duration.ofSeconds(1);
    private static final Duration COLD = Duration.ofSeconds(5);
    /** Two runs whose rates are within this share of each other count as having the same. */
    private static final double SAME_RATE = 0.05;

    /**
     * Saves a third of a run's time. Off because it leaves {@code slowdown} unmeasured. Turn it on to compare two builds on the
     * aged log alone. See journal/where-the-time-goes.md.
     */
    private static final boolean SKIP_EMPTY_LOG = Boolean.getBoolean("kestrel.bench.skipEmptyLog");

    private static final int QUESTIONS_ABOUT_THE_PAST = 100;

    /** The scrubber opens a few. */
    private static final int FILES_OF_AN_IDLE_SECOND = 10;

    private static final double MOST_COLD_MS = 250;
    private static final double MOST_WORST_MS = 50;
    private static final double MOST_READS_PER_APPEND = 1;

    /** Of one machine's voters. */
    record Reads(double requests, Map<String, Double> bytesByVoter, Map<String, Double> askedByVoter, double sweepMs) {
        static Reads of(Deployment voters, DiskReads reads, Map<String, Double> asked, PageCacheSweeper sweeper) {
            Map<String, Double> bytes = new TreeMap<>(reads.bytesByProcess());
            bytes.remove(ProcessUse.DRIVER);
            return new Reads(voters.here().isEmpty() ? 0 : reads.ownRequests(), bytes, asked, sweeper.periodMs());
        }
    }

    private final OptionalLong events;
    private final Path history;
    private final boolean profiled;
    private final Crowds crowds;
    private final boolean ownFiles;
    private final boolean withFloor;

    /**
     * @param events the size of the model; if empty, a sixtieth, scaled
     * @param history where the model is kept between runs
     * @param ownFiles whether the voters of one machine each have a copy of the model
     * @param withFloor whether to measure the floor on several machines, where it may raise the target
     */
    public AgedScenario(
            OptionalLong events, Path history, boolean profiled, Crowds crowds, boolean ownFiles, boolean withFloor) {
        this.crowds = crowds;
        this.ownFiles = ownFiles;
        this.withFloor = withFloor;
        this.profiled = profiled;
        this.events = events;
        this.history = history;
    }

    @Override
    public String name() {
        return "history";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty())
            throw new ClusterException("History needs a cluster of its own. Leave out --connect.");
        if (!System.getProperty("os.name").equals("Linux"))
            throw new ClusterException("--aged needs Linux, to keep the model out of the page cache.");
        if (profiled && run.machines().areSeveral())
            throw new ClusterException("--profile needs all processes on this machine. Leave out --hosts.");
        Duration length = options.length().orElse(HistoryScenario.LENGTH);
        Duration episode = Collections.min(List.of(length, Episodes.LONGEST));
        Duration whole = whole(length, episode);
        Duration warmUp = options.plan().warmUp();
        // The warm-up has a stock of its own.
        OnSalePlan plan = options.plan()
                .withWarmUp(Duration.ZERO)
                .lasting(Collections.max(List.of(whole, warmUp)))
                .withWarmUp(warmUp);
        var model = new AgedModel(events.orElse((long) Math.ceil(AgedModel.USUAL_EVENTS * options.scale())));

        double floorMs = withFloor && run.machines().areSeveral() ? Floor.p99MsFor(run, plan, length) : Double.NaN;
        run.report().figure("floorP99Ms", floorMs);
        // The model goes first, so that its crowd is the driver's first too.
        Phase aged = onTheModel(run, model, plan, length, episode, floorMs);
        if (!run.report().auditPassed()) return;
        double shortLogMs = Double.NaN;
        if (!SKIP_EMPTY_LOG && carried(run, aged, plan)) {
            Phase fresh = onAnEmptyLog(run, Fans.of(model, plan), plan, length);
            if (carried(run, fresh, plan)) shortLogMs = settledP99Ms(fresh);
        }
        double slowdown = Figures.timesAsLong(settledP99Ms(aged), shortLogMs);
        run.report()
                .figure("shortLogP99Ms", shortLogMs)
                .figure("slowdown", slowdown)
                .target(Target.atMost("slowdown against an empty log", slowdown, HistoryScenario.MOST_SLOWDOWN));
    }

    private Duration whole(Duration length, Duration episode) {
        return length.plus(crowds.laterTime(length)).plus(episode.multipliedBy(3));
    }

    /** The first machine decides for all: their figures differ a little, and all must take the same steps next. */
    private static boolean carried(Run run, Phase phase, OnSalePlan plan) {
        double least = (1 - SAME_RATE) * plan.rate();
        return run.machines().on(0, () -> phase.committedPerSecondAfterTheFirst() >= least, Boolean.class);
    }

    private Phase onTheModel(
            Run run, AgedModel model, OnSalePlan plan, Duration length, Duration episode, double floorMs) {
        try (Deployment voters = Deployment.prepare(run, spec -> AgedNode.of(model, spec))) {
            List<Path> largeFiles = layOut(run, voters, model, plan);
            run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), whole(length, episode)), plan.dataBytes());
            Fans fans = Fans.of(model, plan);
            try (var sweeper = new PageCacheSweeper(largeFiles)) {
                voters.resume();
                run.report().figure("openingFilesSeconds", awaitOpenFiles(voters));
                try (TestBed bed = TestBed.withPast(run, voters, "the aged log");
                        OnSale sale = OnSale.startCold(bed, plan, fans.ofWarmUp(), fans.ofOnSale())) {
                    Profile profile = profiled ? new Profile(bed, run.keptFolder("profile")) : null;
                    crowds.prepareFirst(run, bed);
                    sale.warmUp();
                    Map<LocalNode, FileReads> askedBefore = new HashMap<>();
                    voters.here().forEach(node -> askedBefore.put(node, FileReads.now(node.pid())));
                    DiskReads before = DiskReads.now(history, bed.processes().pids());
                    Phase phase = profile == null
                            ? sale.measureWithHotShow(length)
                            : profile.watch(sale.meter(), () -> sale.measureWithHotShow(length), run.report());
                    DiskReads reads =
                            DiskReads.now(history, bed.processes().pids()).since(before);
                    Map<String, Double> asked = new TreeMap<>();
                    askedBefore.forEach((node, earlier) ->
                            asked.put(node.id(), FileReads.now(node.pid()).callsSince(earlier)));
                    List<Phase> later = crowds.sendLater(run, bed, sale, length);
                    requireTheModel(bed);
                    Episodes after = Episodes.play(bed, sale, episode);
                    sale.stop();
                    requireTheModel(bed);
                    askAboutThePast(bed, model, fans);
                    run.report().audited(sale.stopAndAudit());
                    reportWaits(run.report(), plan, phase, after, floorMs);
                    Crowds.report(run.report(), phase, groupsP99Ms(phase), later);
                    reportReads(run, Reads.of(voters, reads, asked, sweeper), phase.committed());
                    Figures.noteFailures(run.report(), sale.meter());
                    return phase;
                }
            }
        }
    }

    /** Gives the voters of this machine their folders, and returns the model's large files. */
    private List<Path> layOut(Run run, Deployment voters, AgedModel model, OnSalePlan plan) {
        var files = new AgedHistory(
                history,
                model,
                Past.of(voters.cluster(), plan, plan.dataBytes())
                        .inFormat(run.options().entryFormat()));
        int sortedRuns = voters.here().isEmpty() ? 0 : files.provide(run::say);
        Set<Path> largeFiles = new LinkedHashSet<>();
        for (LocalNode node : voters.here())
            largeFiles.addAll(files.giveTo(node.dataDir(), node.id(), ownFiles && !largeFiles.isEmpty()));
        if (voters.here().size() > 1 && !ownFiles)
            run.report()
                    .note("Voters share the model's pages, so one's read can spare another's. See fileReadsPerAppend.");
        PageCache.writeBack(voters.cluster().dir());
        FolderSize size = run.machines().on(0, () -> FolderSize.of(history, model.events()), FolderSize.class);
        run.report()
                .figure("events", model.events())
                .figure("sortedRuns", run.machines().on(0, () -> sortedRuns, Integer.class))
                .figure("indexFiles", size.indexFiles())
                .figure("segments", size.segments())
                .figure("indexBytesPerEvent", size.indexBytesPerEvent())
                .figure("indexCacheMiB", model.cacheBytes() >> 20)
                .note("The model is 1/%s of 30 billion events, and stays in %s."
                        .formatted(Numbers.format((double) AgedModel.REAL_EVENTS / model.events()), history));
        return List.copyOf(largeFiles);
    }

    /** A node that is ready goes on opening its index's files, which a real one has done long before an on-sale. */
    private static double awaitOpenFiles(Deployment voters) {
        long start = System.nanoTime();
        long before;
        long now = 0;
        do {
            before = now;
            Pacer.sleep(Duration.ofSeconds(1));
            now = voters.here().stream()
                    .mapToLong(node -> Proc.openFiles(node.pid()))
                    .sum();
        } while (now - before > FILES_OF_AN_IDLE_SECOND);
        voters.machines().waitForAll();
        return (System.nanoTime() - start) / 1e9;
    }

    /** A store that had overlooked the made-up entries would sell just as well, and far more easily. */
    private static void askAboutThePast(TestBed bed, AgedModel model, Fans fans) {
        var random = new SplittableRandom();
        Position pastEnd = bed.ledger().start();
        try (KestrelClient client = bed.newClient(ApplicationServers.DEADLINE)) {
            for (int i = 0; i < QUESTIONS_ABOUT_THE_PAST; i++) {
                String fan = "fan:" + fans.ofOnSale().fans().apply(random.nextInt(fans.active()));
                Selection past = Selection.count(Query.tagged(fan)).before(pastEnd.next());
                long found = client.read(Read.of(past)).first().count();
                if (found < 2 * PastEntries.LEAST_HOLDS)
                    bed.ledger().wrongAnswer(fan + " has only " + found + " old events");
                UUID key = PastEntries.key(random.nextLong(model.keys()), model.keys());
                if (client.lookUp(key.toString()).committed() == null)
                    bed.ledger().wrongAnswer("the old key " + key + " was not found");
            }
        }
    }

    /** An index that is rebuilt from the log has lost the model, and its node would have an easy time. */
    private static void requireTheModel(TestBed bed) {
        for (LocalNode node : bed.voters().here()) {
            NodeStatus status = node.await("answering", _ -> true);
            if (!(status.details().get("indexRebuilds") instanceof Number rebuilds) || rebuilds.longValue() > 0)
                bed.ledger().wrongAnswer(node + " has rebuilt its index, and so lost the model. " + node.describe());
        }
    }

    private Phase onAnEmptyLog(Run run, Fans fans, OnSalePlan plan, Duration length) {
        try (TestBed bed = TestBed.open(run, "an empty log");
                OnSale sale = OnSale.startCold(bed, plan, fans.ofWarmUp(), fans.ofOnSale())) {
            crowds.prepareFirst(run, bed);
            sale.warmUp();
            Phase phase = sale.measureWithHotShow(length);
            run.report().audited(sale.stopAndAudit());
            return phase;
        }
    }

    /** Of bystanders, once the cold start is over. NaN if the phase was no longer than that. */
    private static double settledP99Ms(Phase phase) {
        return phase.bystanderP99Ms(COLD, Duration.ofSeconds((long) phase.seconds()));
    }

    private static Map<String, Double> groupsP99Ms(Phase phase) {
        Map<String, Double> p99Ms = Figures.percentile(phase.groups(), 99);
        p99Ms.put("bystander", settledP99Ms(phase));
        return p99Ms;
    }

    private static void reportWaits(Report report, OnSalePlan plan, Phase phase, Episodes after, double floorMs) {
        Map<String, Double> p99Ms = groupsP99Ms(phase);
        double worstMs =
                p99Ms.values().stream().mapToDouble(Double::doubleValue).max().orElseThrow();
        double coldMs = phase.bystanderP99Ms(Duration.ZERO, COLD);
        double rate = phase.committedPerSecondAfterTheFirst();
        long unanswered = phase.unanswered() + after.unanswered();
        Figures.addLoad(report, phase);
        report.figure("unanswered", unanswered)
                .figure("unansweredAfterKill", after.newLeader().unanswered())
                .figure("committedPerSecond", rate)
                .figure(
                        "firstSecond",
                        new TreeMap<>(Map.of(
                                "committed",
                                phase.committedPerSecondAtFirst(),
                                "p99Ms",
                                phase.bystanderP99Ms(Duration.ZERO, FIRST_SECOND))))
                .figure("coldP99Ms", coldMs)
                .figure("p50Ms", Figures.percentile(phase.groups(), 50))
                .figure("p99Ms", p99Ms)
                .figure("p999Ms", Figures.percentile(phase.groups(), 99.9))
                .figure("worstP99Ms", worstMs)
                .figure("hotSold", phase.hotSales().count() - phase.hotSales().unanswered())
                .figure("subscriberLagP99Ms", phase.subscriberLag().p99Ms())
                .figure("scanEventsPerSecond", after.scanEventsPerSecond())
                .figure("duringScanP99Ms", after.duringScan().bystanders().p99Ms())
                .figure("newLeaderP99Ms", after.newLeader().bystanders().p99Ms())
                .figure("restartSeconds", after.restartSeconds())
                .figure("votesSeconds", after.votesSeconds())
                .target(Target.atLeast("committed appends a second, after the first", rate, plan.rate()))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0))
                .target(Target.atMost("p99 in the first 5 s", coldMs, MOST_COLD_MS))
                .target(Target.atMost(
                        "the worst group's p99 after that",
                        worstMs,
                        Double.isNaN(floorMs) ? MOST_WORST_MS : Floor.boundApartMs(floorMs)))
                .target(Target.atMost(
                        "seconds until a killed voter votes",
                        after.votesSeconds(),
                        HistoryScenario.MOST_RESTART_SECONDS))
                .summary("%s committed a second; p99 %s ms while cold, and %s for the worst group after that"
                        .formatted(Numbers.format(rate), Numbers.format(coldMs), Numbers.format(worstMs)));
    }

    private static void reportReads(Run run, Reads own, long appends) {
        List<Reads> all = run.machines().fromAll(own, Reads.class);
        double requests = all.stream().mapToDouble(Reads::requests).sum() / appends;
        Map<String, Double> bytes = new TreeMap<>();
        for (Reads reads : all) reads.bytesByVoter.forEach((voter, read) -> bytes.put(voter, read / appends));
        Map<String, Double> asked = new TreeMap<>();
        for (Reads reads : all) reads.askedByVoter.forEach((voter, calls) -> asked.put(voter, calls / appends));
        run.report()
                .figure("fileReadsPerAppend", asked)
                .figure("diskReadsPerAppend", requests)
                .figure("diskReadBytesPerAppend", bytes)
                .figure(
                        "pageCacheSweepMs",
                        all.stream().mapToDouble(Reads::sweepMs).max().orElseThrow())
                .target(Target.atMost("disk reads an append", requests, MOST_READS_PER_APPEND));
        if (Double.isNaN(requests))
            run.report().note("Reads were not counted: other programs read the same disk, or it is no block device.");
    }
}
