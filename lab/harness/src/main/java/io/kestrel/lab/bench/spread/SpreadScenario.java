package io.kestrel.lab.bench.spread;

import io.kestrel.cli.local.Folders;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code bench spread}: the highest rate of simple purchases that keeps their p99 under 50 ms for 30 s. */
public final class SpreadScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(30);
    private static final Duration WARM_UP = Duration.ofSeconds(30);

    /** They compile nothing as they run, so a longer one would only fill them. */
    private static final Duration PEER_WARM_UP = Duration.ofSeconds(10);

    private static final double FIRST_RATE = 50_000;
    private static final double FIRST_PEER_RATE = 3_000;
    private static final double LOWEST_RATE = 20;
    private static final int MOST_IN_FLIGHT_AT_PEER = 50_000;
    private static final double LEAST_RATE = 400_000;
    private static final double LEAD_OVER_REPLICATED = 20;

    private final List<Peer> peers;

    public SpreadScenario(List<Peer> peers) {
        this.peers = List.copyOf(peers);
    }

    @Override
    public String name() {
        return "spread";
    }

    @Override
    public void run(Run run) {
        double rate = measureKestrel(run);
        Map<String, Double> rates = new LinkedHashMap<>();
        for (Peer peer : peers) {
            Optional<String> missing = peer.missing();
            missing.ifPresent(
                    how -> run.report().note(peer.name() + " is not installed, so it was not measured. " + how));
            rates.put(peer.name(), missing.isPresent() ? Double.NaN : measurePeer(run, peer));
        }
        run.report().figure("peers", rates);
        if (run.options().rate().isPresent()) return;
        run.report()
                .target(Target.atLeast(
                        "purchases a second", rate, LEAST_RATE * run.options().scale()));
        if (peers.isEmpty()) return;
        run.report()
                .target(Target.atLeast(
                        "times the best replicated peer", rate / best(rates, true), LEAD_OVER_REPLICATED))
                .target(Target.atLeast("times the best unreplicated peer", rate / best(rates, false), 1));
    }

    private static double measureKestrel(Run run) {
        Report report = run.report();
        if (!run.options().connect().isEmpty())
            report.note("A cluster that the run did not start keeps the events of every trial.");
        Trials trials = trials(run, WARM_UP, () -> {
            TestBed bed = TestBed.open(run, "Kestrel");
            return OwningShop.open(
                    () -> new KestrelShop(bed, run.options().servers().orElse(KestrelShop.USUAL_SERVERS)), bed::close);
        });
        Phase best = search(run, trials, FIRST_RATE * run.options().scale());
        report.audited(trials.violations());
        if (best == null) {
            report.figure("unanswered", 0).figure("committedPerSecond", 0).note("No rate kept the p99 under 50 ms.");
            return 0;
        }
        Figures.addLoad(report, best);
        Figures.addWaits(report, best.bystanders());
        report.target(Target.atMost("p99 (ms)", best.bystanders().p99Ms(), Trials.P99_LIMIT_MS));
        return best.committedPerSecond();
    }

    /** NaN if it could not be measured. A peer's failure is reported, but is not Kestrel's. */
    private static double measurePeer(Run run, Peer peer) {
        Trials trials = trials(run, PEER_WARM_UP, () -> open(run, peer));
        try {
            Phase best = search(
                    run, trials, FIRST_PEER_RATE * Math.min(1, 4 * run.options().scale()));
            if (trials.violations().isEmpty()) return best == null ? 0 : best.committedPerSecond();
            run.report().note(peer.name() + " has no figure, because it failed its audit: " + trials.violations());
        } catch (RuntimeException e) {
            run.report().note(peer.name() + " could not be measured: " + e);
        }
        return Double.NaN;
    }

    private static Shop open(Run run, Peer peer) {
        run.say("Starting " + peer.name());
        Path folder = run.newFolder(peer.name());
        Timeline timeline = run.newTimeline(peer.name());
        return OwningShop.open(
                () -> peer.open(folder, new Meter(timeline, new ProcessUse(Map::of), MOST_IN_FLIGHT_AT_PEER)), () -> {
                    timeline.close();
                    Folders.delete(folder);
                });
    }

    private static Trials trials(Run run, Duration warmUp, Supplier<Shop> newShop) {
        BenchOptions options = run.options();
        return new Trials(
                run, newShop, options.warmUp().orElse(warmUp), options.length().orElse(LENGTH));
    }

    /** With a rate given there is no search, only one long trial, whose figures count even if it fails. */
    private static @Nullable Phase search(Run run, Trials trials, double firstRate) {
        BenchOptions options = run.options();
        if (options.rate().isPresent()) {
            trials.passes(options.rate().getAsDouble(), true);
            return trials.latest();
        }
        return RateSearch.highestRate(trials, Math.max(firstRate, LOWEST_RATE), LOWEST_RATE) > 0
                ? trials.latest()
                : null;
    }

    private double best(Map<String, Double> rates, boolean replicated) {
        return peers.stream()
                .filter(peer -> peer.replicated() == replicated)
                .mapToDouble(peer -> rates.getOrDefault(peer.name(), Double.NaN))
                .filter(rate -> rate > 0)
                .max()
                .orElse(Double.NaN);
    }
}
