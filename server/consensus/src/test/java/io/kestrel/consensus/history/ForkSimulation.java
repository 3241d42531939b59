package io.kestrel.consensus.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.history.VouchSurvey.Verdict;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Position;
import io.kestrel.model.Vouch.Word;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Voters that crash, reboot, are emptied and rolled back, under an operator who vouches at random, truly or not, and several
 * times at once. The decisions are the real {@link VouchSurvey}, {@link Pledge}, {@link HistoryView} and {@link Lineage}. Raft
 * is reduced to a term at a time: an election, and one sale that reaches some of the voters.
 */
final class ForkSimulation {
    enum Bug {
        NONE,
        A_VOUCH_KEEPS_THE_ID,
        PLEDGES_ARE_NOT_ASKED,
        OTHER_VOTERS_SEALS_ARE_NOT_ASKED,
        READERS_TRUST_AN_UNCOMMITTED_END
    }

    private static final Quorum QUORUM = Quorum.LARGEST_MINORITY;
    private static final long STEP_NANOS = 200_000_000;

    private record Sale(long term, long serial) {}

    private record Disk(
            UUID history,
            @Nullable Lineage lineage,
            List<Sale> log,
            long term,
            LogPoint floor,
            int committed,
            boolean marked) {
        LogPoint last() {
            return log.isEmpty() ? LogPoint.START : new LogPoint(log.size(), log.getLast().term);
        }

        Disk with(List<Sale> next, long nextTerm, int nextCommitted, boolean nextMarked) {
            return new Disk(history, lineage, List.copyOf(next), nextTerm, floor, nextCommitted, nextMarked);
        }
    }

    private final class Node {
        final String id;
        Disk disk;
        Disk snapshot;

        /** It has forgotten something, and has not been confirmed since. */
        boolean old;

        boolean provedOld;
        boolean runs;
        long boot;
        Standing standing = Standing.VOUCHED;
        Pledge pledge = new Pledge();

        @Nullable
        Word word;

        Node(String id, Disk disk) {
            this.id = id;
            this.disk = disk;
            snapshot = disk;
            runs = true;
            boot = ++serial;
        }

        void restart(Standing next) {
            boot = ++serial;
            standing = disk.marked ? Standing.LOST_DATA : next;
            pledge = new Pledge();
            word = null;
        }

        HistoryStatus status() {
            var incarnation = new Incarnation(boot, standing, LogPoint.START, disk.floor);
            return new HistoryStatus(
                    id,
                    disk.history,
                    disk.lineage,
                    incarnation,
                    disk.last(),
                    word != null && word.acceptsLoss(),
                    false,
                    true);
        }

        VouchStatus vouchStatus() {
            String loss = disk.marked || provedOld ? "It has lost data." : null;
            return new VouchStatus(
                    status(),
                    false,
                    headOf(disk.log),
                    disk.committed,
                    1
                            + disk.log.stream()
                                    .map(Sale::term)
                                    .toList()
                                    .lastIndexOf(disk.last().term() - 1),
                    voters,
                    SealEvidence.NONE,
                    word,
                    true,
                    loss,
                    null);
        }
    }

    /** A command whose base has made its survey, and is taking the pledges one by one. */
    private static final class Command {
        final Verdict.Begin plan;
        final UUID history;
        final long givenAtNanos;
        final boolean isTrue;
        final List<Sale> committedBefore;
        int pledged;

        Command(Verdict.Begin plan, UUID history, long givenAtNanos, boolean isTrue, List<Sale> committedBefore) {
            this.plan = plan;
            this.history = history;
            this.givenAtNanos = givenAtNanos;
            this.isTrue = isTrue;
            this.committedBefore = committedBefore;
        }
    }

    private final Random random;
    private final Bug bug;
    private final Voters voters;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Command> commands = new ArrayList<>();
    private final Map<UUID, List<Sale>> committed = new HashMap<>();

    /** By boot id, when the last history that counted on that process began. */
    private final Map<Long, Long> countedOnAtNanos = new HashMap<>();

    private long serial;
    private long nowNanos;
    int historiesThatSold;
    int trueVouches;
    int refusals;

    ForkSimulation(long seed, Bug bug) {
        random = new Random(seed);
        this.bug = bug;
        voters = Voters.of(IntStream.rangeClosed(1, seed % 3 == 0 ? 5 : 3)
                .mapToObj(i -> "n" + i)
                .toList());
        var empty = new Disk(new UUID(0, 0), null, List.of(), 0, LogPoint.START, 0, false);
        voters.all().forEach(id -> nodes.add(new Node(id, empty)));
    }

    ForkSimulation run(int steps) {
        for (int step = 0; step < steps; step++) {
            nowNanos += STEP_NANOS;
            Node node = nodes.get(random.nextInt(nodes.size()));
            int dice = random.nextInt(100);
            if (dice < 20) sell(node);
            else if (dice < 45) follow(node);
            else if (dice < 65) pledge();
            else if (dice < 75) vouch(node);
            else if (dice < 84) node.runs = true;
            else if (dice < 88) node.runs = false;
            else if (dice < 93) node.restart(Standing.UNCONFIRMED);
            else if (dice < 96) node.snapshot = node.disk;
            else forget(node);
        }
        return this;
    }

    /** Never more than a minority at once, as the guarantees assume. */
    private void forget(Node node) {
        if (nodes.stream().filter(other -> other.old && other != node).count() >= (nodes.size() - 1) / 2) return;
        Disk was = node.disk;
        Disk back = node.snapshot;
        node.old = true;
        if (random.nextInt(3) == 0 || !back.history.equals(was.history)) {
            empty(node, was);
        } else {
            boolean sealed = node.standing == Standing.CONFIRMED
                    && random.nextBoolean()
                    && was.last().isAfter(back.last());
            LogPoint commit = was.committed == 0
                    ? LogPoint.START
                    : new LogPoint(was.committed, was.log.get(was.committed - 1).term);
            node.disk = sealed
                    ? new Disk(
                            back.history,
                            back.lineage,
                            back.log,
                            was.term,
                            LogPoint.later(commit, back.floor),
                            back.committed,
                            back.marked)
                    : back;
            node.provedOld = sealed;
        }
        node.restart(Standing.UNCONFIRMED);
    }

    private void empty(Node node, Disk joined) {
        LogPoint floor = joined.lineage == null ? LogPoint.START : joined.lineage.base();
        node.disk = new Disk(joined.history, joined.lineage, List.of(), 0, floor, 0, true);
        node.snapshot = node.disk;
        node.old = true;
    }

    private List<Node> reachedBy(Node node) {
        return nodes.stream()
                .filter(other -> other == node || (other.runs && random.nextInt(5) > 0))
                .toList();
    }

    private List<Node> fellowsOf(Node node) {
        return reachedBy(node).stream()
                .filter(other -> other.disk.history.equals(node.disk.history))
                .toList();
    }

    private boolean isQuorum(List<Node> some) {
        return QUORUM.reached(
                voters,
                id -> some.stream()
                        .filter(node -> node.id.equals(id))
                        .map(node -> node.standing)
                        .findFirst()
                        .orElse(null));
    }

    private void sell(Node leader) {
        LogPoint last = leader.disk.last();
        List<Node> electors = fellowsOf(leader).stream()
                .filter(node -> !node.disk.last().isAfter(last) && !node.disk.floor.isAfter(last))
                .toList();
        if (!leader.runs || !electors.contains(leader) || !isQuorum(electors)) return;
        long term =
                1 + electors.stream().mapToLong(node -> node.disk.term).max().orElseThrow();
        electors.forEach(
                node -> node.disk = node.disk.with(node.disk.log, term, node.disk.committed, node.disk.marked));
        List<Sale> log = new ArrayList<>(leader.disk.log);
        log.add(new Sale(term, ++serial));
        List<Node> storing = electors.stream()
                .filter(node -> node == leader || random.nextInt(4) > 0)
                .toList();
        boolean commits = isQuorum(storing);
        for (Node node : storing) {
            boolean hears = commits && (node == leader || node.standing != Standing.CONFIRMED || random.nextBoolean());
            node.disk = node.disk.with(log, term, hears ? log.size() : node.disk.committed, node.disk.marked && !hears);
            if (!hears) continue;
            node.standing = Standing.CONFIRMED;
            node.old = false;
            node.provedOld = false;
            node.word = null;
        }
        if (commits) onCommitted(leader.disk);
    }

    private void onCommitted(Disk disk) {
        List<Sale> before = committed.getOrDefault(disk.history, List.of());
        assertThat(beginsWith(disk.log, before))
                .as("a position was used twice in one history")
                .isTrue();
        if (before.isEmpty()) historiesThatSold++;
        committed.put(disk.history, disk.log);
        for (Ancestor ancestor : disk.lineage == null ? List.<Ancestor>of() : disk.lineage.ancestors()) {
            List<Sale> seen = committed.getOrDefault(ancestor.history(), List.of());
            for (int checkpoint = 1; checkpoint <= seen.size(); checkpoint++) {
                if (!ancestor.allowsReader(Position.of(checkpoint))) break;
                assertThat(disk.log.get(checkpoint - 1))
                        .as("a reader carried on among other events")
                        .isEqualTo(seen.get(checkpoint - 1));
            }
        }
    }

    private void vouch(Node asked) {
        if (!asked.runs) return;
        Word word = random.nextInt(3) > 0 ? Word.DISK_IS_CURRENT : Word.values()[random.nextInt(Word.values().length)];
        boolean all = random.nextBoolean();
        List<Node> running = fellowsOf(asked);
        running.stream().filter(node -> all || node == asked).forEach(node -> node.word = word);
        List<Node> surveyed = bug == Bug.OTHER_VOTERS_SEALS_ARE_NOT_ASKED
                ? running.stream().filter(node -> !node.provedOld).toList()
                : running;
        if (surveyed.isEmpty()) return;
        Verdict verdict =
                new VouchSurvey(surveyed.stream().map(Node::vouchStatus).toList(), QUORUM).verdict();
        if (verdict instanceof Verdict.Refused) refusals++;
        if (!(verdict instanceof Verdict.Begin plan)) return;
        boolean plain = plan.cause() == Cause.VOUCH;
        assertThat(plain
                        && running.stream()
                                .anyMatch(node ->
                                        node.disk.floor.isAfter(plan.base().lastEntry())))
                .as("a plain vouch went on though a seal showed a loss")
                .isFalse();
        boolean isTrue = plain && plan.willing().stream().noneMatch(voter -> named(voter).old);
        List<Sale> before = committed.getOrDefault(asked.disk.history, List.of());
        commands.add(new Command(plan, plan.idFor(new UUID(1, ++serial)), nowNanos, isTrue, before));
    }

    private void pledge() {
        if (commands.isEmpty()) return;
        Command command = commands.get(random.nextInt(commands.size()));
        List<VouchStatus> willing = command.plan.willing();
        if (command.pledged == willing.size()) {
            commands.remove(command);
            begin(command);
            return;
        }
        VouchStatus next = willing.get(command.pledged++);
        Node node = named(next);
        if (node.runs
                && node.boot == next.boot()
                && (bug == Bug.PLEDGES_ARE_NOT_ASKED
                        || node.pledge.giveTo(command.history, command.givenAtNanos, nowNanos))) return;
        commands.remove(command);
        willing.forEach(voter -> named(voter).pledge.release(command.history));
    }

    private void begin(Command command) {
        Node base = named(command.plan.base());
        if (base.boot != command.plan.base().boot()
                || !base.disk.last().equals(command.plan.base().lastEntry())) return;
        for (VouchStatus voter : command.plan.willing()) {
            Long earlier = countedOnAtNanos.put(voter.boot(), command.givenAtNanos);
            assertThat(earlier != null && Math.abs(command.givenAtNanos - earlier) < Pledge.HOLDS.toNanos())
                    .as("two histories began from one agreement")
                    .isFalse();
        }
        boolean keepsAll = beginsWith(base.disk.log, command.committedBefore);
        if (command.isTrue) trueVouches++;
        assertThat(keepsAll || !command.isTrue).as("a true vouch lost a sale").isTrue();
        if (bug == Bug.A_VOUCH_KEEPS_THE_ID && command.plan.cause() == Cause.VOUCH) {
            command.plan.willing().forEach(voter -> named(voter).standing = Standing.VOUCHED);
            return;
        }
        HistoryChange change = command.plan.changeOfTheBase(command.history);
        Fork fork = change.lineage().fork();
        if (bug == Bug.READERS_TRUST_AN_UNCOMMITTED_END) {
            var trusting = new Fork(
                    fork.parent(), fork.cause(), fork.parentDead(), fork.base(), fork.head(), base.disk.log.size());
            change = new HistoryChange(change.lineage().withFork(trusting), change.trusted());
        }
        enter(base, change);
    }

    private void follow(Node node) {
        if (!node.runs) return;
        List<Node> others =
                reachedBy(node).stream().filter(other -> other != node).toList();
        Map<UUID, Boolean> keptBy = new HashMap<>();
        for (Node other : others) {
            if (other.disk.lineage instanceof Lineage next
                    && other.disk.log.size() >= next.base().index()
                    && !other.status().lacksBase())
                keptBy.put(
                        next.history(),
                        beginsWith(other.disk.log.subList(0, (int) next.base().index()), node.disk.log));
        }
        var view = new HistoryView(
                node.status(),
                headOf(node.disk.log),
                voters,
                others.stream().map(Node::status).toList(),
                List.of(),
                keptBy,
                node.word != null);
        if (view.givenUpBy().isPresent()
                || view.foreignAmong(voters.all(), nodes.size()).isPresent()) {
            moveFolderAway(node, others);
        } else {
            view.change(node.pledge.history()).ifPresent(change -> enter(node, change));
        }
    }

    /** As the message tells the operator to. */
    private void moveFolderAway(Node node, List<Node> others) {
        if (nodes.stream().filter(other -> other.old && other != node).count() >= (nodes.size() - 1) / 2) return;
        empty(node, Collections.max(others, Comparator.comparing(other -> other.disk.last())).disk);
        node.restart(Standing.LOST_DATA);
    }

    private void enter(Node node, HistoryChange change) {
        Disk was = node.disk;
        Lineage next = change.lineage();
        node.disk = new Disk(next.history(), next, was.log, was.term, next.base(), 0, was.marked && !change.trusted());
        node.snapshot = node.disk;
        node.provedOld = false;
        node.old &= !change.trusted();
        node.restart(change.trusted() ? Standing.VOUCHED : Standing.UNCONFIRMED);
    }

    private Node named(VouchStatus status) {
        return nodes.get(voters.all().indexOf(status.id()));
    }

    private static boolean beginsWith(List<Sale> log, List<Sale> start) {
        return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
    }

    private static ChainHead headOf(List<Sale> log) {
        return log.isEmpty()
                ? ChainHead.EMPTY
                : new ChainHead(log.size(), new ChainHash(log.getLast().serial, 0), log.getLast().serial);
    }
}
