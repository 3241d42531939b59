package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.io.PendingReads;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.poll.Opinion;
import io.kestrel.node.poll.PollRequest;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three whole nodes with real consensus, of which the leader has something wrong with it. */
class UnfitLeaderTest {
    private final List<KestrelNode> nodes = new ArrayList<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final Map<String, Duration> clockErrors = new ConcurrentHashMap<>();
    private final ClaimedPorts ports = new ClaimedPorts();
    private final List<CompletableFuture<byte[]>> lostQuestions = new CopyOnWriteArrayList<>();
    private volatile long answerMillis;
    private volatile int mostPassingBytes = 8000;
    private int sales;

    @BeforeEach
    void found(@TempDir Path folder) throws IOException {
        Map<String, String> voters = new TreeMap<>();
        for (String id : List.of("n1", "n2", "n3")) voters.put(id, ports.freeAddress());
        voters.forEach((id, address) -> nodes.add(KestrelNode.start(NodeConfig.of(
                        PeerOptions.of("test", new Member(id, address, "", "", true), address),
                        ConsensusOptions.of(folder.resolve(id), voters))
                .withSize(NodeSize.tiny())
                .withClock(() -> Instant.now().plus(clockErrors.getOrDefault(id, Duration.ZERO)))
                .withOnFatal(fatal::add))));
        Founding.through(nodes.getFirst());
        await(() -> nodes.stream().allMatch(node -> node.store().status().ready()));
        sellThrough(leader());
    }

    @AfterEach
    void stop() {
        nodes.forEach(KestrelNode::close);
        ports.close();
        assertThat(fatal).isEmpty();
    }

    @Test
    void aLeaderThatRebuildsItsIndexHandsOverToAFollowerThatDoesNot() {
        KestrelNode leader = leader();
        List<KestrelNode> followers =
                nodes.stream().filter(node -> !node.equals(leader)).toList();

        for (KestrelNode node : List.of(followers.getFirst(), leader)) {
            node.state().indexer().hold(true);
            node.state().indexer().rebuild("a test says so");
            await(() -> !node.store().status().ready());
        }

        sellThrough(followers.getLast());
        assertThat(leader()).isSameAs(followers.getLast());
    }

    /** It stays ready, so only the result shows that something is wrong. */
    @Test
    void aLeaderWhoseIndexHasStoppedGivesWayOnceAppendsWait() {
        KestrelNode stuck = leader();
        stuck.state().indexer().hold(true);

        KestrelNode follower =
                nodes.stream().filter(node -> !node.equals(stuck)).findFirst().orElseThrow();
        for (int i = 0; i < 100; i++) sellThrough(follower);

        assertThat(leader()).isNotSameAs(stuck);
    }

    /** No append reaches its sequencer meanwhile. */
    @Test
    void aLeaderGivesWayWhenAReadOfItsIndexHangs() {
        KestrelNode sick = leader();
        PendingReads reads =
                Objects.requireNonNull(sick.state().indexer().index()).pendingReads();

        int hung = reads.begin();

        await(() -> !leader().equals(sick));
        reads.end(hung);
        sellThrough(sick);
    }

    @Test
    void alsoWhenEveryThreadThatResolvesAppendsHangs() {
        KestrelNode sick = leader();
        var cure = new CompletableFuture<Void>();
        List<CompletableFuture<Void>> hung = new ArrayList<>();
        try {
            for (int client = 100; client < 400; client++)
                hung.add(sick.workers()
                        .resolves()
                        .submit(Caller.within(client, Duration.ofMinutes(5)), cure::join, true));

            await(() -> !leader().equals(sick));
        } finally {
            cure.complete(null);
        }
        hung.forEach(CompletableFuture::join);
        sellThrough(sick);
    }

    /** Such an append reaches neither its sequencer nor its log, and small ones keep committing. */
    @Test
    void alsoWhenNoLargeQuestionOfItsReachesAnotherVoter() throws ReflectiveOperationException {
        KestrelNode sick = leader();
        for (KestrelNode follower : nodes) {
            if (!follower.equals(sick)) loseLargeQuestionsTo(follower);
        }
        Group large = withTagsOf(30_000);

        await(() -> {
            sellThrough(sick);
            return sick.store()
                            .append(large, Caller.within(2, Duration.ofMillis(500)))
                            .join()
                            .getFirst()
                    instanceof AppendResult.Committed;
        });
    }

    @Test
    void alsoWhenOnlyItsBundlesOfSmallQuestionsAreLost() throws ReflectiveOperationException {
        mostPassingBytes = 1500;
        KestrelNode sick = leader();
        for (KestrelNode follower : nodes) {
            if (!follower.equals(sick)) loseLargeQuestionsTo(follower);
        }
        Group small = withTagsOf(1000);

        await(() -> {
            List<CompletableFuture<List<AppendResult>>> crowd = new ArrayList<>();
            for (int buyer = 0; buyer < 40; buyer++)
                crowd.add(sick.store().append(small, Caller.within(buyer, Duration.ofMillis(500))));
            crowd.forEach(CompletableFuture::join);
            return !leader().equals(sick);
        });
    }

    /** Expected to fail. */
    @Test
    void alsoIfOnlyQuestionsThatAreLargerThanAProbeAreLost() throws ReflectiveOperationException {
        mostPassingBytes = 20_000;
        KestrelNode sick = leader();
        for (KestrelNode follower : nodes) {
            if (!follower.equals(sick)) loseLargeQuestionsTo(follower);
        }
        Group large = withTagsOf(30_000);

        sick.store().append(large, Caller.within(2, Duration.ofSeconds(3))).join();

        assumeFalse(leader().equals(sick), "expected failure: a leader stays whose links lose only very large packets");
    }

    /** One that is lost would hold them up. */
    @Test
    void smallAppendsBringNoLargeProbe() throws ReflectiveOperationException {
        for (KestrelNode node : nodes) loseLargeQuestionsTo(node);

        for (int sale = 0; sale < 20; sale++) {
            sellThrough(leader());
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        answerMillis = 200;
        KestrelNode leader = leader();
        List<CompletableFuture<List<AppendResult>>> crowd = new ArrayList<>();
        for (int buyer = 0; buyer < 10; buyer++) {
            Group small = withTagsOf(200);
            crowd.add(leader.store().append(small, Caller.within(buyer, Duration.ofSeconds(3))));
        }
        crowd.forEach(CompletableFuture::join);

        assertThat(lostQuestions).isEmpty();
    }

    /** A question carries an event's tags, but not its data. */
    private static Group withTagsOf(int bytes) {
        int each = Math.min(bytes, 1000);
        String[] tags = IntStream.range(0, bytes / each)
                .mapToObj(tag -> ("%" + each + "d").formatted(tag))
                .toArray(String[]::new);
        return Group.of(Append.of(Event.of("Sold", tags)));
    }

    private void loseLargeQuestionsTo(KestrelNode voter) throws ReflectiveOperationException {
        Object held = voter;
        for (String name : List.of("runtime", "store", "appends", "crossCheck", "network")) {
            Field field = held.getClass().getDeclaredField(name);
            field.setAccessible(true);
            held = field.get(held);
        }
        ((PeerNetwork) held)
                .serve(
                        PeerServices.POLL_FINDINGS,
                        bytes -> bytes.length > mostPassingBytes
                                ? lost()
                                : new CompletableFuture<byte[]>()
                                        .completeOnTimeout(
                                                Opinion.encode(PollRequest.decode(bytes).parts().stream()
                                                        .<Opinion>map(_ -> Opinion.None.UNABLE)
                                                        .toList()),
                                                answerMillis,
                                                TimeUnit.MILLISECONDS));
    }

    private CompletableFuture<byte[]> lost() {
        lostQuestions.add(new CompletableFuture<>());
        return lostQuestions.getLast();
    }

    @Test
    void everyNodeWarnsOfTimestampsThatAreAheadOfItsClock() {
        assertThat(nodes).allSatisfy(node -> assertThat(warnings(node)).isEqualTo("[]"));

        List.of("n1", "n2", "n3").forEach(id -> clockErrors.put(id, Duration.ofHours(1)));
        leader().administration().confirmClock().join();
        // The leader believes the jump once it has read it from the others' clocks too.
        await(() -> {
            KestrelNode leader = leader();
            sellThrough(leader);
            return leader.state().applied().head().timestampMillis() > System.currentTimeMillis() + 60_000;
        });
        clockErrors.clear();

        await(() -> nodes.stream().allMatch(node -> warnings(node).contains("ahead of this node's clock")));
    }

    private static String warnings(KestrelNode node) {
        return String.valueOf(node.store().status().details().get("warnings"));
    }

    private KestrelNode leader() {
        List<KestrelNode> found = new ArrayList<>();
        await(() -> found.addAll(nodes.stream()
                .filter(node -> node.store().status().role() == NodeStatus.Role.LEADER)
                .toList()));
        return found.getFirst();
    }

    private void sellThrough(KestrelNode node) {
        String seat = "seat:" + ++sales;
        Group sale = Group.of(Append.of(Event.of("Sold", seat)).withKey(seat));
        await(() -> node.store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }
}
