package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.Deployment;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.net.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** One kind of fault, several times over, on a running on-sale. */
final class Drill {
    static final Duration OUTAGE = Duration.ofSeconds(3);
    /** A zone stays away for this much longer, while the survivors are measured. */
    static final Duration SURVIVAL = Duration.ofSeconds(10);

    private static final Duration CALM = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** @param settled the leader's term when it was last looked at */
    record Terms(long settled, long withoutFault) {}

    private final Fault fault;
    private final TestBed bed;
    private final Deployment voters;
    private final Machines machines;
    private final NodeProxies proxies;
    private final OnSale sale;
    private final double eventsPerSecond;
    private final List<Double> survivorsPerSecond = new ArrayList<>();
    private Terms terms;

    Drill(Fault fault, TestBed bed, NodeProxies proxies, OnSale sale, double eventsPerSecond) {
        this.fault = fault;
        this.bed = bed;
        this.voters = bed.voters();
        this.machines = bed.machines();
        this.proxies = proxies;
        this.sale = sale;
        this.eventsPerSecond = eventsPerSecond;
        terms = machines.on(0, () -> new Terms(leaderTerm(), 0), Terms.class);
    }

    /** Each phase holds one fault, the node's return, and the calm after it. */
    List<Phase> run(int times) {
        sale.warmUp();
        List<Phase> phases = new ArrayList<>();
        for (int i = 0; i < times; i++) {
            for (String id : machines.on(
                    0, () -> victims().stream().map(LocalNode::id).toArray(String[]::new), String[].class)) {
                LocalNode victim = voters.cluster().node(id);
                bed.timeline().mark(fault.label() + " " + id);
                phases.add(sale.measure(() -> outage(victim)));
            }
        }
        terms = machines.on(0, this::withNewElections, Terms.class);
        return phases;
    }

    /** Terms that began while no leader was being harmed. One that a returning node causes counts too. */
    long electionsWithoutFault() {
        return terms.withoutFault;
    }

    /** Commits a second while a zone was away, in each round. */
    List<Double> survivorsPerSecond() {
        return survivorsPerSecond;
    }

    private List<LocalNode> victims() {
        LocalNode leader = voters.cluster().node(voters.leaderStatus().node());
        List<LocalNode> followers = voters.cluster().allBut(leader);
        return switch (fault) {
            case KILL, PAUSE, PARTITION, PLANNED, ZONE, LEADER_LINK, LEADER_CPU, LEADER_FREEZES -> List.of(leader);
            case FOLLOWER, FRONT_LINK, FRONT_CPU ->
                List.of(followers.get(ThreadLocalRandom.current().nextInt(followers.size())));
            case ROLLING -> Stream.concat(followers.stream(), Stream.of(leader)).toList();
        };
    }

    /** Together. Each machine harms its own voters. */
    private void outage(LocalNode victim) {
        List<LocalNode> lost = fault == Fault.ZONE ? voters.inZoneOf(victim) : List.of(victim);
        if (2 * lost.size() >= voters.cluster().voters().size())
            throw new ClusterException("No majority would be left without the zone of " + victim + ". Change --zones.");
        List<LocalNode> here = lost.stream().filter(voters::isHere).toList();
        terms = machines.on(0, this::withNewElections, Terms.class);
        boolean leads = machines.on(0, () -> voters.leaderStatus().node().equals(victim.id()), Boolean.class);

        if (fault.isSickness()) Pacer.sleep(SicknessFigures.CALM);
        List<Runnable> restorations = here.stream().map(this::harm).toList();
        if (fault != Fault.ROLLING) Pacer.sleep(fault.isSickness() ? SicknessFigures.SICK : OUTAGE);
        if (fault == Fault.ZONE) measureSurvivors();
        if (leads) terms = machines.on(voters.machineOf(victim), this::awaitSuccessor, Terms.class);

        restorations.forEach(Runnable::run);
        for (LocalNode node : here) {
            if (!Pacer.await(() -> hasCaughtUp(node), TIMEOUT)) throw stuck(node + " did not catch up");
        }
        machines.waitForAll();
        Pacer.sleep(CALM);
    }

    private void measureSurvivors() {
        long before = sale.meter().committed();
        long startNanos = System.nanoTime();
        Pacer.sleep(SURVIVAL);
        double own = (sale.meter().committed() - before) * 1e9 / (System.nanoTime() - startNanos);
        survivorsPerSecond.add(machines.fromAll(own, Double.class).stream().reduce(0.0, Double::sum));
    }

    /** A sick leader that keeps its office shows in the figures. */
    private Terms awaitSuccessor() {
        if (!fault.isSickness() && !Pacer.await(() -> leaderTerm() > terms.settled, TIMEOUT))
            throw stuck("No other node took over");
        return new Terms(leaderTerm(), terms.withoutFault);
    }

    /** Returns what brings the node back. */
    private Runnable harm(LocalNode node) {
        return switch (fault) {
            case KILL, FOLLOWER -> {
                node.kill();
                yield () -> voters.startAgain(node);
            }
            case PLANNED, ROLLING -> {
                node.stop();
                yield () -> voters.startAgain(node);
            }
            case PAUSE -> {
                node.pause();
                yield node::resume;
            }
            case ZONE -> {
                node.pause();
                yield () -> {
                    node.kill();
                    node.loseSeal();
                    voters.startAgain(node);
                };
            }
            case PARTITION -> proxies.cutOff(node);
            case LEADER_LINK -> proxies.delay(node, 40);
            case FRONT_LINK -> proxies.delay(node, 100);
            case LEADER_CPU, FRONT_CPU -> throttle(node, 80, 20);
            case LEADER_FREEZES -> throttle(node, 200, 800);
        };
    }

    private static Runnable throttle(LocalNode node, int stoppedMillis, int runningMillis) {
        return new Throttle(
                node::pause, node::resume, Duration.ofMillis(stoppedMillis), Duration.ofMillis(runningMillis))::close;
    }

    private boolean hasCaughtUp(LocalNode node) {
        Pacer.sleep(Duration.ofMillis(100));
        long goal = voters.leaderStatus().head().value() - (long) (eventsPerSecond / 10);
        return node.status()
                .filter(status -> status.ready() && status.head().value() >= goal)
                .filter(status -> !(status.details().get("slowVoters") instanceof List<?> slow) || slow.isEmpty())
                .isPresent();
    }

    private Terms withNewElections() {
        long term = leaderTerm();
        return new Terms(term, terms.withoutFault + term - terms.settled);
    }

    private long leaderTerm() {
        return voters.leaderStatus().term();
    }

    private ClusterException stuck(String what) {
        return new ClusterException(what + " within " + TIMEOUT.toSeconds() + " s.\n" + voters.describe());
    }
}
