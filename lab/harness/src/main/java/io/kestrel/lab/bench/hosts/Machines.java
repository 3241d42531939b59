package io.kestrel.lab.bench.hosts;

import io.kestrel.cli.local.FreePorts;
import io.kestrel.lab.bench.plan.Share;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The machines of a run. The first few have the voters, and the others the load; a machine that is alone has both. Each runs
 * the same scenario from the same options, so no orders travel: they only wait for each other, and pass on what they found.
 * Every machine must therefore call the methods that wait in the same order, from one thread.
 */
public final class Machines implements AutoCloseable {
    /** One may be writing a long history while the others wait. */
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final List<String> hosts;
    private final List<String> zones;
    private final int port;
    private final int voterHosts;
    private final int own;
    private final HostBarrier barrier;

    /**
     * Returns once all have come.
     *
     * @param zones of each machine; empty if they have none
     * @param own this machine's place in {@code hosts}
     * @param port where the first machine listens for the others
     * @param options must be the same on all
     */
    public Machines(List<String> hosts, List<String> zones, int voterHosts, int own, int port, String options) {
        this.hosts = List.copyOf(hosts);
        this.zones = List.copyOf(zones);
        this.port = port;
        this.voterHosts = voterHosts;
        this.own = own;
        barrier = new HostBarrier(hosts, port, own, options, TIMEOUT);
    }

    public static Machines alone() {
        return new Machines(List.of("127.0.0.1"), List.of(), 1, 0, 0, "");
    }

    public boolean areSeveral() {
        return hosts.size() > 1;
    }

    public int own() {
        return own;
    }

    public String host(int machine) {
        return hosts.get(machine);
    }

    public Optional<String> zone(int machine) {
        return zones.isEmpty() ? Optional.empty() : Optional.of(zones.get(machine));
    }

    /**
     * For the voters' listeners, counting from 0. They follow the port at which the machines meet, so that a firewall can
     * let them through. On loopback, where other runs may be under way, any free port will do.
     */
    public String ownAddress(int listener) {
        return host(own) + ":" + (host(own).startsWith("127.") ? FreePorts.claim() : port + 1 + listener);
    }

    /** Voters are dealt out in turn. The first, number 0, is on the first machine. */
    public int machineOfVoter(int number) {
        return number % voterHosts;
    }

    public int votersHere(int voters) {
        return (int) IntStream.range(0, voters)
                .filter(voter -> machineOfVoter(voter) == own)
                .count();
    }

    public int firstWithLoad() {
        return areSeveral() ? voterHosts : 0;
    }

    /** This machine's part of the servers, the subscribers and the seats. */
    public Share shareOfLoad() {
        return new Share(own - firstWithLoad(), hosts.size() - firstWithLoad());
    }

    public void waitForAll() {
        barrier.waitForAll();
    }

    /** Only that machine runs {@code step}, at once. All wait for its result, which must be able to travel as JSON. */
    public <T> T on(int machine, Supplier<T> step, Class<T> type) {
        if (!areSeveral()) return step.get();
        return barrier.share(machine == own ? step.get() : null, type).get(machine);
    }

    public void on(int machine, Runnable step) {
        if (machine == own) step.run();
        waitForAll();
    }

    /** Everyone's findings, in the order of the machines. */
    public <T> List<T> fromAll(T findings, Class<T> type) {
        return areSeveral() ? barrier.share(findings, type) : List.of(findings);
    }

    /** On the first machine the findings of all the others, and elsewhere none. */
    public <T> List<T> fromTheOthers(T findings, Class<T> type) {
        return barrier.gather(findings, type).stream().skip(1).toList();
    }

    public HostBarrier.Clocks compareClocks() {
        return barrier.compareClocks();
    }

    @Override
    public void close() {
        barrier.close();
    }
}
