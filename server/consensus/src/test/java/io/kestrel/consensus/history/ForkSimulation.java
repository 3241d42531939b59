package io.kestrel.consensus.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.StoredPledge;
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
 * times at once. The decisions are the real {@link VouchSurvey}, {@link PledgeKeeper}, {@link HistoryView} and {@link Lineage}. Raft
 * is reduced to elections, and sales that reach some of the voters. A leader goes on selling while a vouch is under way.
 */
final class ForkSimulation {
    enum Bug {
        NONE,
        A_VOUCH_KEEPS_THE_ID,
        PLEDGES_ARE_NOT_ASKED,
        OTHER_VOTERS_SEALS_ARE_NOT_ASKED,
        READERS_TRUST_AN_UNCOMMITTED_END,
        A_PLEDGED_VOTER_TAKES_PART,
        A_RESTART_LIFTS_A_PLEDGE,
        A_PLEDGE_IGNORES_THE_LOGS_END,
        A_START_ERASES_A_LATER_SEAL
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

    private final class Node implements PledgeKeeper.Giver {
        final String id;
        Disk disk;
        Disk snapshot;

        /** It has forgotten something, and has not been confirmed since. */
        boolean old;

        boolean provedOld;
        boolean runs;
        long boot;
        Standing standing = Standing.VOUCHED;
        PledgeKeeper pledges;
        Departure departure = Departure.NONE;
        Departure snapshotsDeparture = Departure.NONE;
        /** Its disk went back to an earlier history, and its machine did not reboot. */
        boolean hadALaterSeal;

        @Nullable
        Node leader;

        @Nullable
        Word word;

        Node(String id, Disk disk) {
            this.id = id;
            this.disk = disk;
            snapshot = disk;
            runs = true;
            boot = ++serial;
            pledges = new PledgeKeeper(id, this);
        }

        @Override
        public Departure departure() {
            return departure;
        }

        @Override
        public boolean store(StoredPledge pledge) {
            if (disk.last().isAfter(pledge.through()) && bug != Bug.A_PLEDGE_IGNORES_THE_LOGS_END) return false;
            departure = departure.with(List.of(pledge));
            if (!takesPart()) leader = null;
            return true;
        }

        @Override
        public void release(UUID history) {
            departure = departure.withoutPledgeTo(history);
        }

        @Override
        public Incarnation incarnation() {
            return new Incarnation(boot, standing, LogPoint.START, disk.floor);
        }

        @Override
        public @Nullable LogPoint commitAnother() {
            if (leader != this) return null;
            sellInOffice(this);
            return disk.committed == disk.log.size() ? lastCommit() : null;
        }

        LogPoint lastCommit() {
            return disk.committed == 0
                    ? LogPoint.START
                    : new LogPoint(disk.committed, disk.log.get(disk.committed - 1).term);
        }

        boolean takesPart() {
            return departure.entered() == null
                    && (departure.pledges().isEmpty() || bug == Bug.A_PLEDGED_VOTER_TAKES_PART);
        }

        void restart(Standing next) {
            boot = ++serial;
            standing = disk.marked ? Standing.LOST_DATA : next;
            pledges = new PledgeKeeper(id, this);
            if (bug == Bug.A_RESTART_LIFTS_A_PLEDGE) departure = new Departure(List.of(), departure.entered());
            leader = null;
            word = null;
        }

        HistoryStatus status() {

            return new HistoryStatus(
                    id,
                    disk.history,
                    disk.lineage,
                    incarnation(),
                    disk.last(),
                    word != null && word.acceptsLoss(),
                    leader != null,
                    true);
        }

        VouchStatus vouchStatus() {
            String loss = disk.marked || provedOld ? "It has lost data." : null;
            return new VouchStatus(
                    status(),
                    leader == this,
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

        int pledged;

        Command(Verdict.Begin plan, UUID history, long givenAtNanos, boolean isTrue) {
            this.plan = plan;
            this.history = history;
            this.givenAtNanos = givenAtNanos;
            this.isTrue = isTrue;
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

    /** By parent, the logs that true vouches have gone on from. */
    private final Map<UUID, List<List<Sale>>> trueBases = new HashMap<>();

    private long serial;
    private long nowNanos;
    int historiesThatSold;
    int trueVouches;
    int refusals;
    int releases;
    int returnsAcrossAHistory;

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
            else if (dice < 96) takeSnapshot(node);
            else forget(node);
        }
        return this;
    }

    private static void takeSnapshot(Node node) {
        node.snapshot = node.disk;
        node.snapshotsDeparture = node.departure;
    }

    /** Never more than a minority at once, as the guarantees assume. */
    private void forget(Node node) {
        if (nodes.stream().filter(other -> other.old && other != node).count() >= (nodes.size() - 1) / 2) return;
        Disk was = node.disk;
        Disk back = node.snapshot;
        node.old = true;
        if (random.nextInt(3) == 0) {
            empty(node, was);
        } else {
            boolean sealed = node.standing == Standing.CONFIRMED
                    && random.nextBoolean()
                    && was.last().isAfter(back.last());
            node.hadALaterSeal = sealed && !back.history.equals(was.history);
            sealed &= !node.hadALaterSeal || bug != Bug.A_START_ERASES_A_LATER_SEAL;
            node.departure = node.snapshotsDeparture.with(sealed ? node.departure.pledges() : List.of());
            if (sealed && node.hadALaterSeal) node.departure = node.snapshotsDeparture.havingEntered(was.history);
            LogPoint commit = node.lastCommit();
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
        node.departure = Departure.NONE;
        takeSnapshot(node);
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
        if (!leader.runs) return;
        if (leader.leader == leader && random.nextInt(4) > 0) {
            sellInOffice(leader);
            return;
        }
        nodes.stream().filter(node -> node == leader || random.nextBoolean()).forEach(node -> node.leader = null);
        LogPoint last = leader.disk.last();
        List<Node> electors = fellowsOf(leader).stream()
                .filter(Node::takesPart)
                .filter(node -> !node.disk.last().isAfter(last) && !node.disk.floor.isAfter(last))
                .toList();
        if (!leader.runs || !electors.contains(leader) || !isQuorum(electors)) return;
        long term =
                1 + electors.stream().mapToLong(node -> node.disk.term).max().orElseThrow();
        electors.forEach(
                node -> node.disk = node.disk.with(node.disk.log, term, node.disk.committed, node.disk.marked));
        electors.forEach(node -> node.leader = leader);
        replicate(leader, term, electors);
    }

    private void sellInOffice(Node leader) {
        long term = leader.disk.term;
        replicate(
                leader,
                term,
                fellowsOf(leader).stream()
                        .filter(node -> node.takesPart() && node.leader == leader && node.disk.term == term)
                        .toList());
    }

    private void replicate(Node leader, long term, List<Node> electors) {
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
            node.hadALaterSeal = false;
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
        trueBases.getOrDefault(disk.history, List.of()).forEach(base -> requireEverySaleIn(base, disk.history));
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

    private void requireEverySaleIn(List<Sale> base, UUID parent) {
        assertThat(beginsWith(base, committed.getOrDefault(parent, List.of())))
                .as("a true vouch lost a sale")
                .isTrue();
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
        assertThat(plain && plan.willing().stream().anyMatch(voter -> named(voter).hadALaterSeal))
                .as("a plain vouch was taken for a disk that a seal proved old")
                .isFalse();
        commands.add(new Command(plan, new UUID(1, ++serial), nowNanos, isTrue));
    }

    private void pledge() {
        if (commands.isEmpty()) return;
        Command command = commands.get(random.nextInt(commands.size()));
        List<VouchStatus> willing = command.plan.pledgers();
        Node base = named(command.plan.base());
        boolean isBusy = commands.stream()
                .anyMatch(other -> other != command
                        && other.pledged > 0
                        && other.plan.base().boot() == base.boot);
        if (base.boot != command.plan.base().boot() || isBusy) {
            commands.remove(command);
            return;
        }
        base.pledges.setBeginning(command.history);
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
                        || node.pledges.give(command.plan.pledgeTo(command.history), command.givenAtNanos, nowNanos)))
            return;
        commands.remove(command);
        base.pledges.setBeginning(null);
        fellowsOf(base).forEach(voter -> voter.pledges.release(command.history));
    }

    private void begin(Command command) {
        Node base = named(command.plan.base());
        if (!base.disk.last().equals(command.plan.base().lastEntry())) {
            base.pledges.setBeginning(null);
            return;
        }
        for (VouchStatus voter : command.plan.willing()) {
            Long earlier = countedOnAtNanos.put(voter.boot(), command.givenAtNanos);
            assertThat(earlier != null && Math.abs(command.givenAtNanos - earlier) < Pledge.HOLDS.toNanos())
                    .as("two histories began from one agreement")
                    .isFalse();
        }
        if (command.isTrue) {
            trueVouches++;
            requireEverySaleIn(base.disk.log, base.disk.history);
        }
        if (bug == Bug.A_VOUCH_KEEPS_THE_ID && command.plan.cause() == Cause.VOUCH) {
            command.plan.willing().forEach(voter -> named(voter).standing = Standing.VOUCHED);
            nodes.forEach(node -> node.release(command.history));
            return;
        }
        if (command.isTrue)
            trueBases.computeIfAbsent(base.disk.history, _ -> new ArrayList<>()).add(base.disk.log);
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
        for (StoredPledge pledge : node.pledges.stored()) {
            if (fellowsOf(node).stream().noneMatch(fellow -> fellow.pledges.provesVoid(pledge))) continue;
            node.pledges.release(pledge.history());
            releases++;
        }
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
                        node.word != null,
                        node.departure.entered())
                .besideASibling();
        if (view.givenUpBy().isPresent()
                || view.foreignAmong(voters.all(), nodes.size()).isPresent()) {
            moveFolderAway(node, others);
        } else {
            view.change(node.pledges.latest()).ifPresent(change -> enter(node, change));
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
        boolean returns = next.history().equals(node.departure.entered());
        if (returns) returnsAcrossAHistory++;
        LogPoint floor = returns ? LogPoint.later(was.floor, next.base()) : next.base();
        node.disk = new Disk(next.history(), next, was.log, was.term, floor, 0, was.marked && !change.trusted());
        node.departure = Departure.NONE;
        node.provedOld = returns;
        node.hadALaterSeal &= !change.trusted() && (returns || bug == Bug.A_START_ERASES_A_LATER_SEAL);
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
