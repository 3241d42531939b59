package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Voters in one process, over real sockets and real files. */
final class TestCluster implements AutoCloseable {
    /** Long enough to be sure, on an idle machine, that an election that was going to happen has happened. */
    static final Duration A_WHILE = Duration.ofMillis(1500);

    final Wires wires = new Wires();
    final List<TestNode> nodes = new ArrayList<>();
    UnaryOperator<ConsensusOptions> tuning = UnaryOperator.identity();
    /** Otherwise every start is like one after a reboot, which leaves the rejoin rules the most to do. */
    boolean keepsSeals;

    private final Path directory;
    private final Map<String, String> founders = new TreeMap<>();

    TestCluster(Path directory, int voters) {
        this.directory = directory;
        for (int i = 0; i < voters; i++) {
            TestNode node = newNode();
            founders.put(node.id, node.address);
        }
    }

    static TestCluster founded(Path directory, int voters) {
        return new TestCluster(directory, voters).startAndFound();
    }

    static TestCluster sealed(Path directory, int voters) {
        var cluster = new TestCluster(directory, voters);
        cluster.keepsSeals = true;
        return cluster.startAndFound();
    }

    TestCluster startAndFound() {
        nodes.forEach(TestNode::start);
        Eventually.result(nodes.getLast().consensus().found());
        awaitAllConfirmed();
        return this;
    }

    ConsensusOptions options(Path folder) {
        return tuning.apply(ConsensusOptions.of(folder, founders).withCheckpointInterval(Duration.ofMillis(100)));
    }

    /** Not a voter, and not yet started. */
    TestNode newNode() {
        String id = "n" + (nodes.size() + 1);
        nodes.add(new TestNode(id, directory.resolve(id), this));
        return nodes.getLast();
    }

    List<TestNode> running() {
        return nodes.stream().filter(TestNode::isRunning).toList();
    }

    TestNode leader() {
        return leaderAmong(nodes);
    }

    TestNode leaderAmong(List<TestNode> candidates) {
        AtomicReference<Optional<TestNode>> found = new AtomicReference<>(Optional.empty());
        await("a leader", () -> {
            found.set(candidates.stream()
                    .filter(node -> node.leads() && node.consensus().confirmed())
                    .max(Comparator.comparingLong(node -> node.consensus().term())));
            return Objects.requireNonNull(found.get()).isPresent();
        });
        return Objects.requireNonNull(found.get()).orElseThrow();
    }

    List<TestNode> others(TestNode node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    void commit(String... names) {
        for (String name : names) commitAmong(nodes, name);
    }

    /** Tries again, as a client would, until some leader has applied the event. */
    void commitAmong(List<TestNode> candidates, String name) {
        await(name + " to commit", () -> {
            TestNode leader = leaderAmong(candidates);
            if (!leader.applied().keys.contains(name)) leader.offer(name);
            Eventually.result(
                    leader.consensus().barrier(leader.applied().leaderTerm).exceptionally(_ -> 0L));
            return leader.applied().keys.contains(name);
        });
    }

    void awaitAllConfirmed() {
        await(
                "every node to be confirmed",
                () -> running().stream()
                        .allMatch(node ->
                                node.consensus().confirmed() && node.consensus().leader() != null));
    }

    /** Restarts each running node into the new history as it asks for that, in whatever order they do. */
    void followIntoNewHistory() {
        followIntoNewHistory(running());
    }

    /** Vouches for each, and returns once they are in the history that this begins. */
    void vouchFor(List<TestNode> some) {
        some.forEach(node -> Eventually.result(node.consensus().vouch(Vouch.PLAIN)));
        followIntoNewHistory(some);
    }

    /** Has them elect a leader in the history that they have, whatever their disks lack. A vouch of {@code 2f8ca06c} did that. */
    void trustWithinTheHistory(List<TestNode> some) {
        await("them to go on", () -> {
            for (TestNode node : some) {
                long last = node.log().lastIndex();
                var since = new LogPoint(last, node.log().termAt(last));
                for (TestNode other : some) {
                    if (rejoinOf(other).unsealedStarts().get(node.id) instanceof UnsealedStart start)
                        since = LogPoint.later(since, start.at());
                }
                rejoinOf(node).raiseTo(Standing.VOUCHED, since);
            }
            return some.stream().allMatch(node -> node.consensus().confirmed());
        });
    }

    private static Rejoin<?> rejoinOf(TestNode node) {
        return ((Voter) node.consensus()).context().self().rejoin();
    }

    private void followIntoNewHistory(List<TestNode> some) {
        List<TestNode> left = new ArrayList<>(some);
        await("every node to change its history", () -> {
            left.removeIf(node -> {
                if (!node.applied().historyChange.isDone()) return false;
                node.changeHistory();
                return true;
            });
            return left.isEmpty();
        });
    }

    void assertAllHold(String... names) {
        for (TestNode node : running()) {
            await(node.id + " to catch up", () -> node.applied().head.position() >= names.length);
            assertThat(node.stored()).as(node.id).containsExactly(names);
        }
    }

    void assertNobodyIsConfirmed(List<TestNode> among) {
        Eventually.throughout(
                A_WHILE,
                () -> among.forEach(node -> assertThat(node.consensus().confirmed() || node.leads())
                        .as("%s", node)
                        .isFalse()));
    }

    void await(String what, BooleanSupplier condition) {
        Eventually.until(() -> what + nodes.stream().map(node -> "\n" + node).collect(Collectors.joining()), condition);
    }

    void cut(TestNode one, TestNode other) {
        wires.cutOneWay(one.address, other.address);
        wires.cutOneWay(other.address, one.address);
    }

    void isolate(TestNode node) {
        others(node).forEach(other -> cut(node, other));
    }

    /** Around the leader's limits, which that release did not have. */
    void addAsAnEarlierReleaseDid(TestNode newcomer) {
        await(newcomer.id + " to be added", () -> {
            TestNode leader = leader();
            Voters voters = leader.raft().voters();
            if (voters.contains(newcomer.id)) return !voters.isChanging();
            try {
                addInOneTerm(leader, newcomer);
                return true;
            } catch (CompletionException failure) {
                // The leader needs every running voter, so one pause of any of them ends its term.
                if (failure.getCause() instanceof UnavailableException) return false;
                throw failure;
            }
        });
    }

    /** Asks again, as an operator would, if the successor was too slow. */
    void handLeadershipTo(TestNode successor) {
        await(successor.id + " to take over", () -> {
            TestNode leader = leader();
            return leader.equals(successor)
                    || Eventually.result(leader.consensus()
                            .transferLeadership(successor.id)
                            .handle((_, failure) -> failure == null && successor.leads()));
        });
    }

    private void addInOneTerm(TestNode leader, TestNode newcomer) {
        Raft raft = leader.raft();
        long term = leader.consensus().term();
        await("it to join", () -> newcomer.consensus().history() != null);
        long boot =
                ((Voter) newcomer.consensus()).context().self().incarnation().boot();
        var barrier = new Barrier(Set.of(boot), List.of(newcomer.id), Map.of(newcomer.id, newcomer.address), 0);
        long index = Eventually.result(raft.propose(term, barrier));
        await("its address to be stored", () -> raft.durableIndex() >= index);
        raft.startFeeding(term, newcomer.id);
        Runnable nudge = () -> Eventually.result(raft.propose(term, Barrier.PLAIN));
        await("it to count", () -> {
            nudge.run();
            return "confirmed".equals(newcomer.consensus().details().get("standing"));
        });
        CompletableFuture<Void> changed = raft.changeVoters(
                term,
                Stream.concat(raft.voters().all().stream(), Stream.of(newcomer.id))
                        .toList());
        await("it to vote", () -> {
            nudge.run();
            return changed.isDone();
        });
        changed.join();
    }

    /** As a read replica's log is. */
    static void asIfNeverOwned(TestNode node) throws IOException {
        Files.delete(node.directory.resolve("log/owner"));
        Files.deleteIfExists(node.directory.resolve("log/owned"));
    }

    /** Of a node that is stopped. That release named the log's owner, and adopted nothing. */
    static void asAnEarlierReleaseLeftIt(TestNode node) {
        delete(node.directory.resolve("log/owner"));
        DataFolder.inspect(node.directory, node.clusterName, node.id).claimLog();
    }

    /** Stops the node, and returns a way to put its disk back as it is now. */
    Runnable copyDisk(TestNode node) {
        node.kill();
        Path copy = directory.resolve(node.id + "-copy");
        copy(node.directory, copy);
        return () -> {
            node.wipe();
            copy(copy, node.directory);
        };
    }

    static void copy(Path from, Path to) {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) Files.copy(file, to.resolve(from.relativize(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void delete(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void flipByte(Path file, int offset) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            bytes[offset] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        running().forEach(node -> node.network().close());
        nodes.forEach(TestNode::stop);
        nodes.forEach(TestNode::loseSeal);
        nodes.forEach(node ->
                assertThat(node.fatal).as("fatal failures of " + node.id).isEmpty());
    }
}
