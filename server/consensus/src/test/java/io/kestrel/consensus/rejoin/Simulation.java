package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.rejoin.SimulatedVoter.Disk;
import io.kestrel.consensus.rejoin.SimulatedVoter.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster on a network that delays, drops and partitions, whose nodes restart, roll back and are wiped. Everything
 * follows from the seed. Either at most the tolerated number of disks are bad at once, or every bad one is known to be.
 */
final class Simulation {
    /** Planted around the rules, to show that the checks can fail. */
    enum Bug {
        NONE,
        RULES_OFF,
        LOSS_IS_NOT_MARKED,
        ACKS_ARE_NOT_HELD,
        VOTES_ARE_REPEATED,
        READS_COUNT_EVERYONE,
        OLD_DISKS_ARE_VOUCHED_FOR,
        RAFT_HEARTBEATS_ARE_BELIEVED,
        HEARTBEATS_ARE_BELIEVED
    }

    interface OnReply {
        void accept(String peer, Incarnation incarnation, boolean yes);
    }

    private record Message(long dueAt, long serial, Runnable delivery) {}

    private static final int STEPS = 400;

    final Voters voters;
    final Quorum quorum;
    private final Bug bug;
    private final SplittableRandom random;
    private final Map<String, SimulatedVoter> processes = new TreeMap<>();
    private final Map<String, List<Disk>> copies = new TreeMap<>();
    private final Set<String> bad = new TreeSet<>();
    private final Set<String> cutOff = new TreeSet<>();
    private final Set<Long> ledTerms = new HashSet<>();
    private final PriorityQueue<Message> network =
            new PriorityQueue<>(Comparator.comparingLong(Message::dueAt).thenComparingLong(Message::serial));
    private final List<Entry> committed = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final boolean wipesFreely;
    private boolean attended;
    private boolean calm;
    private long now;
    private long serial;

    Simulation(long seed, int size, int tolerance, Bug bug) {
        this.bug = bug;
        random = new SplittableRandom(seed);
        wipesFreely = random.nextInt(4) == 0;
        voters = Voters.of(IntStream.rangeClosed(1, size).mapToObj(i -> "n" + i).toList());
        quorum = new Quorum(tolerance);
        for (String id : voters.all()) {
            copies.put(id, new ArrayList<>(List.of(Disk.FOUNDED)));
            boot(id, Disk.FOUNDED);
        }
    }

    /** Adds JRaft's heartbeats, our own and an operator who vouches for sound disks. A vouched node skips some rules, so both ways are run. */
    Simulation attended() {
        attended = true;
        return this;
    }

    /** Returns what went wrong. */
    List<String> run() {
        settle();
        for (int step = 0; step < STEPS && violations.isEmpty(); step++) {
            act(process(pick(voters.all())));
            if (attended) attend(process(pick(voters.all())));
            passTime(1);
        }
        if (violations.isEmpty()
                && bug == Bug.NONE
                && bad.size() <= quorum.toleranceAmong(voters.all().size())
                && !settle()) {
            violations.add("the cluster did not heal");
        }
        return violations;
    }

    int committedCount() {
        return committed.size();
    }

    private void act(SimulatedVoter node) {
        int dice = random.nextInt(100);
        if (dice < 12) {
            if (node.leads()) return;
            boolean preVoted = random.nextInt(4) > 0;
            voters.all().stream()
                    .filter(peer -> preVoted && reaches(node.id, peer))
                    .forEach(peer -> node.hear(process(peer)));
            Objects.requireNonNull(copies.get(node.id)).add(node.disk);
            node.stand();
        } else if (dice < 15) {
            boot(node.id, node.disk);
        } else if (dice < 21) {
            harm(node);
        } else if (dice < 27) {
            cutOff.clear();
            voters.all().stream().filter(_ -> random.nextInt(5) < 2).forEach(cutOff::add);
        } else if (dice < 33) {
            Objects.requireNonNull(copies.get(node.id)).add(node.disk);
            node.giveUpOnHeldReplies(now - 20);
        } else {
            for (SimulatedVoter leader : processes.values()) {
                if (!leader.leads()) continue;
                switch (random.nextInt(6)) {
                    case 0 -> leader.propose(0);
                    case 1 -> leader.flush();
                    case 2 -> leader.read();
                    default -> leader.replicate();
                }
            }
        }
    }

    private void attend(SimulatedVoter node) {
        int dice = random.nextInt(20);
        if (dice < 5) node.raftHeartbeat(random.nextInt(2 * committed.size() + 1));
        else if (dice < 10) node.heartbeat();
        else if (dice < 12 && (!bad.contains(node.id) || has(Bug.OLD_DISKS_ARE_VOUCHED_FOR))) node.vouch();
    }

    private void harm(SimulatedVoter node) {
        Set<String> othersBad = new TreeSet<>(bad);
        othersBad.remove(node.id);
        boolean tolerated =
                othersBad.size() < quorum.toleranceAmong(voters.all().size());
        boolean allKnown =
                othersBad.stream().allMatch(other -> process(other).disk.lostData());
        if (!tolerated && !(wipesFreely && allKnown)) return;
        bad.add(node.id);
        List<Disk> old = Objects.requireNonNull(copies.get(node.id));
        Disk copy = random.nextBoolean() ? old.getLast() : pick(old);
        boot(node.id, !tolerated || random.nextInt(3) == 0 ? Disk.WIPED : copy);
        // It is most dangerous when it comes back among other company.
        if (random.nextBoolean() && !cutOff.remove(node.id)) cutOff.add(node.id);
    }

    /** With no faults, some voter's election must confirm everyone. */
    private boolean settle() {
        calm = true;
        cutOff.clear();
        passTime(200);
        // An empty disk adds nothing, so beside one the rest may be too few. Only then does an operator vouch for the
        // sound ones.
        if (!quorum.reached(voters, id -> process(id).incarnation.standing())
                && processes.values().stream().anyMatch(node -> node.disk.lostData()))
            processes.values().stream().filter(node -> !bad.contains(node.id)).forEach(SimulatedVoter::vouch);
        for (SimulatedVoter candidate : List.copyOf(processes.values())) {
            processes.values().forEach(candidate::hear);
            candidate.stand();
            for (int round = 0; round < 5; round++) {
                passTime(5);
                candidate.flush();
                candidate.replicate();
            }
            passTime(5);
            if (candidate.leads()) break;
        }
        calm = false;
        return processes.values().stream().allMatch(node -> node.incarnation.standing() == Standing.CONFIRMED);
    }

    private void boot(String id, Disk disk) {
        processes.put(id, new SimulatedVoter(id, nextSerial(), disk, this));
    }

    /** Rule 1: the reply carries the credentials from before the request, and reaches only the process that asked. */
    void askOthers(SimulatedVoter from, Predicate<SimulatedVoter> request, OnReply onReply) {
        for (String peer : voters.all()) {
            if (peer.equals(from.id)) continue;
            send(from.id, peer, () -> {
                Incarnation before = process(peer).incarnation;
                boolean yes = request.test(process(peer));
                send(peer, from.id, () -> {
                    if (process(from.id).equals(from)) onReply.accept(peer, before, yes);
                });
            });
        }
    }

    private void send(String from, String to, Runnable delivery) {
        if (!reaches(from, to) || (!calm && random.nextInt(20) == 0)) return;
        long delay = !calm && random.nextInt(12) == 0 ? random.nextInt(80) : random.nextInt(2);
        network.add(new Message(now + delay, nextSerial(), delivery));
    }

    private boolean reaches(String from, String to) {
        return cutOff.contains(from) == cutOff.contains(to);
    }

    private void passTime(int ticks) {
        for (long end = now + ticks; now < end; now++) {
            while (!network.isEmpty() && network.element().dueAt <= now)
                network.remove().delivery.run();
        }
    }

    void onElected(long term, List<Entry> log) {
        if (!ledTerms.add(term)) violations.add("two leaders in term " + term);
        // A slow count can elect a leader for a term that is already over. It owes only what earlier terms committed.
        boolean latest = ledTerms.stream().allMatch(led -> led <= term);
        if (latest
                && (log.size() < committed.size()
                        || !log.subList(0, committed.size()).equals(committed))) {
            violations.add("the leader of term " + term + " lacks a committed entry");
        }
    }

    void onApplied(List<Entry> prefix) {
        int shared = Math.min(prefix.size(), committed.size());
        if (!prefix.subList(0, shared).equals(committed.subList(0, shared)))
            violations.add("two entries were applied at one index");
        committed.addAll(prefix.subList(shared, prefix.size()));
    }

    void onRead(int answered, int owed) {
        if (answered < owed) violations.add("a fresh read missed a commit");
    }

    void onConfirmed(String id) {
        bad.remove(id);
    }

    boolean has(Bug planted) {
        return bug == planted;
    }

    boolean isMajority(long count) {
        return count > voters.all().size() / 2;
    }

    long now() {
        return now;
    }

    long nextSerial() {
        return ++serial;
    }

    private SimulatedVoter process(String id) {
        return Objects.requireNonNull(processes.get(id));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
