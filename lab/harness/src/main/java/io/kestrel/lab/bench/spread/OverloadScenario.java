package io.kestrel.lab.bench.spread;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** {@code bench overload}: far more than the peak rate, first on a healthy cluster and then while its leader dies. */
public final class OverloadScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(10);
    private static final Duration WARM_UP = Duration.ofSeconds(35);
    private static final Duration SLICE = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(45);
    private static final int SLICES_OF_CALM = 4;
    private static final int MOST_PEAKS = 6;
    private static final int SERVERS = 400;
    private static final int BUYERS_PER_SERVER_AT_PEAK = 50;

    private static final double CALM = 0.5;

    private final List<String> nodeCores;
    private final Protocol protocol;

    /**
     * @param nodeCores for {@code taskset}, dealt out to the nodes in turn; with none, nodes are not pinned
     */
    public OverloadScenario(List<String> nodeCores, Protocol protocol) {
        this.protocol = protocol;
        this.nodeCores = List.copyOf(nodeCores);
    }

    @Override
    public String name() {
        return "overload";
    }

    @Override
    public void run(Run run) {
        if (!run.options().connect().isEmpty() || run.options().nodes() < 3)
            throw new ClusterException("Overload needs a cluster of its own, with 3 nodes or more.");
        boolean bare = protocol != Protocol.CLIENT;
        if (bare && run.options().secure())
            throw new ClusterException("Bare servers speak no TLS. Leave out --secure.");
        int servers = run.options().servers().orElse((int)
                Math.max(1, Math.round(SERVERS * run.options().scale())));
        try (TestBed bed = TestBed.start(run, name(), this::pin, _ -> Optional.empty());
                Shop shop = bare ? new BareShop(bed, servers, protocol) : new KestrelShop(bed, servers);
                var rush = new Rush(shop, run.options().seed())) {
            new Course(run, bed, shop.meter(), rush, servers * BUYERS_PER_SERVER_AT_PEAK, protocol).run();
            run.report().audited(shop.audit());
        }
    }

    private NodeSpec pin(NodeSpec spec) {
        if (nodeCores.isEmpty()) return spec;
        return spec.withPrefix("taskset", "-c", nodeCores.get((spec.number() - 1) % nodeCores.size()))
                .plusJvmFlags(JvmFlags.sharedCores(nodeCores.size() < 3));
    }

    private record Course(Run bench, TestBed bed, Meter meter, Rush rush, int buyersAtPeak, Protocol protocol) {
        void run() {
            Duration length = bench.options().length().orElse(LENGTH);
            Duration half = length.dividedBy(2);
            double firstPeak = settledPeak(bench.options().warmUp().orElse(WARM_UP), half);
            long firstTerm = term();
            offer("calm", CALM * firstPeak);
            Pacer.sleep(half.dividedBy(5));
            List<Phase> calm = rush.measureSlices(SLICE, half.dividedBy(SLICE));

            offer("rush", protocol.rush * firstPeak);
            Phase healthy = meter.measureCosts(() -> Pacer.sleep(length));
            List<Phase> eased = ease(firstPeak, length);
            long elections = term() - firstTerm;

            // The compiler may not have finished the first time, and a low peak would flatter every share.
            double peak = Math.max(Math.max(firstPeak, healthy.committedPerSecond()), peak(half.dividedBy(5), half));
            long secondTerm = term();
            LocalNode leader = bed.cluster().leader();
            offer("rush", protocol.rush * peak);
            Pacer.sleep(half);
            bed.timeline().mark("kill " + leader.id());
            leader.kill();
            Phase afterKill = rush.measure(length);
            List<Phase> easedAfterKill = ease(peak, length);
            long electionsAfterKill = term() - secondTerm;
            // Two nodes cannot do the work of three, so this is what the rush after the kill is held against.
            double peakOfTheRest = peak(half.dividedBy(5), length);
            rush.close();
            meter.awaitIdle(TIMEOUT);
            bed.voters().startAgain(leader);

            // The median, since one slow second among the calm ones would make any recovery look quick.
            double normalMs = calm.stream()
                    .mapToDouble(slice -> slice.bystanders().p99Ms())
                    .sorted()
                    .toArray()[calm.size() / 2];
            Report report = bench.report();
            Figures.addLoad(report, healthy);
            report.figure("protocol", protocol.name().toLowerCase(Locale.ROOT))
                    .figure("peakPerSecond", peak)
                    .figure("offeredPerSecond", protocol.rush * firstPeak)
                    .figure("offeredTimesPeak", protocol.rush * firstPeak / peak)
                    .figure("peakOfSurvivorsPerSecond", peakOfTheRest)
                    .figure("committedAfterKillPerSecond", afterKill.committedPerSecond())
                    .figure("calmP99Ms", normalMs)
                    .figure("longestGapAfterKillMs", afterKill.longestGapMs());
            judge("", healthy.committedPerSecond() / peak, secondsUntilNormal(eased, normalMs));
            judge(
                    "AfterKill",
                    afterKill.committedPerSecond() / peakOfTheRest,
                    secondsUntilNormal(easedAfterKill, normalMs));
            report.figure("elections", elections)
                    .figure("electionsAfterKill", electionsAfterKill)
                    .target(Target.atMost("elections", (double) elections, 0))
                    .target(Target.atMost("electionsAfterKill", (double) electionsAfterKill, 1));
            reportExcess();
        }

        /** On few cores the compiler can outlast the warm-up, and a multiple of a cold node's peak is no overload. */
        private double settledPeak(Duration warmUp, Duration length) {
            double peak = peak(warmUp, length);
            for (int i = 0; i < MOST_PEAKS && bench.options().rate().isEmpty(); i++) {
                double before = peak;
                peak = Math.max(peak, peak(length.multipliedBy(2), length));
                if (peak < before * 1.1) break;
            }
            return peak;
        }

        private double peak(Duration leadIn, Duration length) {
            bed.timeline().mark("peak");
            if (bench.options().rate().isPresent()) {
                rush.offer(CALM * bench.options().rate().getAsDouble());
                Pacer.sleep(leadIn);
                return bench.options().rate().getAsDouble();
            }
            rush.keepUnderWay(buyersAtPeak);
            Pacer.sleep(leadIn);
            // A node that was overloaded while it was cold goes on refusing until it has had a rest.
            rush.close();
            meter.awaitIdle(TIMEOUT);
            Pacer.sleep(length.multipliedBy(2).dividedBy(3));
            rush.keepUnderWay(buyersAtPeak);
            Pacer.sleep(length.dividedBy(5));
            double peak = rush.measure(length).committedPerSecond();
            if (peak == 0) throw new ClusterException("Nothing was committed, so there is no peak to exceed.");
            return peak;
        }

        private void offer(String label, double perSecond) {
            bench.say("Offering " + Numbers.format(perSecond) + " purchases a second");
            bed.timeline().mark(label);
            rush.offer(perSecond);
        }

        private List<Phase> ease(double peak, Duration length) {
            offer("calm", CALM * peak);
            List<Phase> slices = rush.measureSlices(SLICE, length.dividedBy(SLICE));
            rush.close();
            meter.awaitIdle(TIMEOUT);
            slices.forEach(slice -> meter.awaitAnswers(slice, Duration.ZERO));
            return slices;
        }

        private void judge(String suffix, double share, double recoverySeconds) {
            bench.report()
                    .figure("shareOfPeak" + suffix, share)
                    .figure("recoverySeconds" + suffix, recoverySeconds)
                    .target(Target.atLeast("shareOfPeak" + suffix, share, protocol.share))
                    .target(Target.atMost("recoverySeconds" + suffix, recoverySeconds, 2));
        }

        /** A refusal that says when to come back is the right answer to the excess. Anything else is no answer. */
        private void reportExcess() {
            long refused = 0;
            long unanswered = 0;
            for (Map.Entry<String, Long> failure : meter.failures().entrySet()) {
                String answer = failure.getKey();
                if (answer.startsWith("Refused") && !answer.contains(Duration.ZERO.toString()))
                    refused += failure.getValue();
                else unanswered += failure.getValue();
                bench.report().note(Numbers.format((double) failure.getValue()) + " calls ended with: " + answer);
            }
            bench.report()
                    .figure("refusedWithRetryTime", refused)
                    .figure("unanswered", unanswered + meter.inFlight())
                    .target(Target.atMost("calls with no answer", (double) unanswered + meter.inFlight(), 0));
        }

        private long term() {
            return bed.cluster().leader().awaitReady().term();
        }
    }

    /** Until the start of the first second in which every slice's p99 is within twice the usual. */
    private static double secondsUntilNormal(List<Phase> slices, double usualP99Ms) {
        List<Boolean> normal = slices.stream()
                .map(slice -> slice.bystanders().p99Ms() <= 2 * usualP99Ms)
                .toList();
        int first = Collections.indexOfSubList(normal, Collections.nCopies(SLICES_OF_CALM, true));
        if (Double.isInfinite(usualP99Ms)) return Double.NaN;
        return first < 0 ? Double.POSITIVE_INFINITY : first * SLICE.toMillis() / 1000.0;
    }
}
