package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.PATIENCE;
import static io.kestrel.node.ScriptedNode.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.TagOptions;
import io.kestrel.index.api.TagSummary;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Member;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.heal.Healing;
import io.kestrel.node.poll.Opinion;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.ToWire;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and a front, joined by real sockets. The front has only the batches that the test gives it, so it lags at will. */
class FrontsTest {
    private final ClaimedPorts ports = new ClaimedPorts();
    private ScriptedNode leader;
    private ScriptedNode front;
    private PeerNetwork voterWithoutIndex;
    private byte[] lastBatch;

    @BeforeEach
    void start(@TempDir Path folder) throws InterruptedException {
        leader = new ScriptedNode(folder.resolve("n1"), NodeSize.tiny(), voter("n1"));
        // So slow a pace that appends which are sent together share a bundle.
        front = new ScriptedNode(
                folder.resolve("n2"), NodeSize.tiny().withBatching(8, Duration.ofMillis(100)), voter("n2"));
        // At another address, or the leader would compare their logs and stop at a fork.
        voterWithoutIndex = withoutIndex(voter("n2"));
        leader.consensus.otherVoters = List.of(voterWithoutIndex.self());
        front.consensus.follow(leader.consensus.self);

        commit(leader.send(buy("seat:0")));
        giveTheFront(lastBatch);
        await(() -> leader.node.state().indexed().head() == 1);
    }

    @AfterEach
    void stop() {
        front.close();
        leader.close();
        voterWithoutIndex.close();
        ports.close();
    }

    @Test
    void aFrontThatAgreesSparesTheLeaderAskingAnotherVoter() {
        leader.committingAtOnce();

        List<CompletableFuture<AppendResult>> sales = IntStream.range(0, 2000)
                .mapToObj(buyer -> front.send(buy("seat:" + buyer % 1000)))
                .toList();

        assertThat(sales.stream().map(CompletableFuture::join).filter(answer -> !(answer instanceof Conflict)))
                .hasOnlyElementsOfType(Committed.class)
                .hasSize(999);
        assertThat(fronts("adopted")).isEqualTo(2000L);

        await(() -> leader.store().memory().usedBytes() == 0);
    }

    /** With many appends between, the window no longer reaches the front's head. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void whatAFrontHasNotSeenYetStillCounts(int appendsSince) throws InterruptedException {
        Append sale = buy("seat:1");
        commit(leader.send(sale));
        commit(leader.send(useCode()));
        commit(leader.store().append(Group.abandoning("abandoned"), ScriptedNode.caller()));
        for (int i = 0; i < appendsSince; i++) commit(leader.send(Append.of(Event.of("Seen", "fan:" + i))));

        assertThat(front.send(buy("seat:1")).join()).isInstanceOf(Conflict.class);
        assertThat(commit(front.send(useCode()))).isInstanceOf(Declined.class);
        assertThat(fronts("adopted")).isEqualTo(2L);
        assertThat(front.send(sale).join()).isEqualTo(new Committed(Position.of(2), Position.of(2), true));
        assertThat(front.send(buy("seat:2").withKey("abandoned")).join()).isInstanceOf(Declined.class);
        assertThat(fronts("fenced")).isEqualTo(List.of());
    }

    @Test
    void aFrontThatLagsGivesTheTermOfTheLeadersAnswer() throws InterruptedException {
        long before = front.store().appliedTerm();
        leader.consensus.stepDown();
        leader.consensus.lead();
        leader.consensus.stepDown();
        leader.consensus.lead();

        assertThat(commit(front.send(buy("seat:1")))).isInstanceOf(Committed.class);

        assertThat(front.store().appliedTerm())
                .isEqualTo(leader.store().appliedTerm())
                .isGreaterThan(before);
    }

    @Test
    void anAppendIsNotJudgedBeforeItsPredecessor() {
        leader.committingAtOnce();

        assertThat(sendInOrder(buy("seat:2"), 2, List.of(1L))).isInstanceOf(AppendResult.Refused.class);
        assertThat(sendInOrder(buy("seat:0"), 1, List.of())).isInstanceOf(Conflict.class);
        assertThat(sendInOrder(buy("seat:2"), 2, List.of(1L))).isInstanceOf(Committed.class);

        // What an earlier epoch judged may have been lost with it.
        leader.consensus.stepDown();
        leader.consensus.lead();
        assertThat(sendInOrder(buy("seat:3"), 3, List.of(2L))).isInstanceOf(AppendResult.Refused.class);
    }

    private AppendResult sendInOrder(Append append, long number, List<Long> predecessors) {
        var caller = new Caller(
                1, ScriptedNode.caller().deadlineNanos(), Charge.NONE, "", CallOrder.of(number, predecessors));
        return front.store().append(Group.of(append), caller).join().getFirst();
    }

    @Test
    void soDoesARule() throws InterruptedException {
        RuleChange change = RuleChange.set(Rule.onPrefix("once", "seat:", 1, "Sold"));
        commit(front.node.administration().changeRule(change, ScriptedNode.caller()));

        assertThat(commit(front.send(Append.of(Event.of("Sold", "seat:0"))))).isInstanceOf(Declined.class);
    }

    @Test
    void whatIsDoomedOnTheFrontIsStillJudgedByItsKeyFirstAndOnlyByALeaderWithAMajority() throws InterruptedException {
        commit(leader.send(Append.of(Event.of("Sold", "seat:0")).withKey("committed")));
        commit(leader.store().append(Group.abandoning("closed"), ScriptedNode.caller()));

        assertThat(front.send(buy("seat:0").withKey("committed")).join()).isInstanceOf(Committed.class);
        assertThat(front.send(buy("seat:0").withKey("closed")).join()).isInstanceOf(Declined.class);
        assertThat(front.send(buy("seat:0")).join()).isInstanceOf(Conflict.class);
        leader.consensus.hasMajority = false;
        assertThat(front.send(buy("seat:0"), Duration.ofMillis(300)).join()).isNotInstanceOf(Conflict.class);
    }

    @Test
    void findingsFromAnotherLogOfTheSameLengthCountForNothing() throws InterruptedException {
        ChainHead common = Batch.parse(lastBatch).head();
        commit(leader.send(buy("seat:1")));
        giveTheFront(Batch.seal(common, 2, 0, List.of(EncodedAppend.of("other", List.of(Event.of("Seen")))))
                .bytes());

        assertThat(front.send(buy("seat:1")).join()).isInstanceOf(Conflict.class);
        assertThat(fronts("unplaced")).isEqualTo(1L);
    }

    @Test
    void aFrontWhoseIndexLacksASaleIsFencedHoweverOftenItClaimsThat() throws InterruptedException {
        for (int claim = 0; claim < 3; claim++) {
            assertThat(claimNothingStandsAgainst(buy("seat:0"), "n2", 7)).isInstanceOf(Refused.class);
            await(() -> leader.store().status().ready());
        }

        assertThat(fronts("adopted")).isEqualTo(0L);
        assertThat(fronts("fenced")).as("with no third voter to ask").isEqualTo(List.of("n1", "n2"));
        assertThat(commit(front.send(buy("seat:1")))).isInstanceOf(Committed.class);
    }

    @Test
    void andTheStatusSaysThatIndexesDiffer() throws InterruptedException {
        leader.node.state().indexer().hold(true);

        assertThat(claimNothingStandsAgainst(buy("seat:0"), "n2", 7)).isInstanceOf(Refused.class);

        assertThat(leader.store().status().waitingFor()).contains("differed");
        assertThat(fronts("fenced")).isEqualTo(List.of("n1", "n2"));
    }

    @Test
    void soIsOneWhoseIndexLacksAKey() throws InterruptedException {
        commit(leader.send(buy("seat:1").withKey("order")));
        await(() -> leader.node.state().indexed().head() == 2);

        assertThat(claimNothingStandsAgainst(buy("seat:2").withKey("order"), "n2", 7))
                .isInstanceOf(Refused.class);
        assertThat(fronts("fenced")).isEqualTo(List.of("n1", "n2"));
    }

    /** Only the leader that fenced it remembers that, and an audit may take hours. */
    @Test
    void aFrontOffersNoFindingsToAnyLeaderUntilItsDisputedIndexHasPassedItsAudit() throws Exception {
        leader.committingAtOnce();
        Field auditLock = Healing.class.getDeclaredField("verifying");
        auditLock.setAccessible(true);

        synchronized (auditLock.get(front.node.healing())) {
            front.node.healing().onIndexRejected();
            front.commit(buy("seat:1"));
            assertThat(fronts("adopted")).isEqualTo(0L);
        }

        await(() -> front.send(buy("seat:0")).join() instanceof Conflict && (Long) fronts("adopted") > 0);
    }

    @Test
    void aSampledAppendDoesNotWaitForALeadersIndexThatIsBehindTheFronts() throws InterruptedException {
        leader.node.state().indexer().hold(true);
        commit(leader.send(buy("seat:1")));
        giveTheFront(lastBatch);
        Append sale = buy("seat:2");
        commit(leader.send(sale));
        giveTheFront(lastBatch);
        leader.committingAtOnce();

        assertThat(front.send(buy("seat:3"), Duration.ofSeconds(10)).join()).isInstanceOf(Committed.class);
        assertThat(claimNothingStandsAgainst(sale, "n2", 7))
                .as("nor is it taken on trust")
                .isEqualTo(new Committed(Position.of(3), Position.of(3), true));
    }

    /** The directory has no memory, and there is no scrubber. Should a flush or a merge still bring the sale back, the scene is set again. */
    @Test
    void aFrontWhoseReadsHangLeavesItsAppendsToTheLeader(@TempDir Path folder) throws InterruptedException {
        front.close();
        NodeSize forgetful = NodeSize.tiny()
                .withIndex(IndexOptions.TINY.withTags(TagOptions.DEFAULT.withMostBytes(0)))
                .withLog(LogOptions.tiny().withScrubbing(1, Duration.ofHours(1)));
        front = new ScriptedNode(folder, forgetful, voter("n2"));
        front.consensus.follow(leader.consensus.self);
        giveTheFront(lastBatch);
        IndexedLog indexed = front.node.state().indexed();
        byte[] seat = "seat:0".getBytes(StandardCharsets.UTF_8);
        BooleanSupplier isInMemory =
                () -> indexed.view().withoutFileReads().summarize(seat, 0, seat.length, new TagSummary())
                        == TagSummary.Outcome.FILLED;
        var hung = new CompletableFuture<Void>();
        try {
            for (int thread = 0; thread < 100; thread++) {
                var _ = front.node.workers().resolves().submit(Caller.within(100 + thread, PATIENCE), hung::join);
            }
            HungRead.holdUp(front.node.workers().coldLookUps(), hung);

            int appends = 0;
            Object adoptedBefore;
            do {
                while (indexed.view().memoryStart() == 0 || isInMemory.getAsBoolean()) {
                    assertThat(++appends)
                            .as("appends until the sale has left memory")
                            .isLessThan(5000);
                    commit(leader.send(Append.of(IntStream.range(100 * appends, 100 * appends + 100)
                            .mapToObj(fan -> Event.of("Seen", "fan:" + fan))
                            .toList())));
                    giveTheFront(lastBatch);
                }
                adoptedBefore = fronts("adopted");
                assertThat(front.send(buy("seat:0"), Duration.ofSeconds(10)).join())
                        .isInstanceOf(Conflict.class);
            } while (isInMemory.getAsBoolean());

            assertThat(fronts("adopted")).isEqualTo(adoptedBefore);
        } finally {
            hung.complete(null);
        }
    }

    @Test
    void onlyAVotersFindingsCount() {
        assertThat(claimNothingStandsAgainst(buy("seat:0"), "r1", 7)).isInstanceOf(Conflict.class);
        assertThat(fronts("adopted")).isEqualTo(0L);
    }

    @Test
    void anAppendThatMustWaitHoldsUpNoOtherOfItsBundle() throws InterruptedException {
        leader.committingAtOnce().consensus.hasMajority = false;
        front.commit(buy("seat:1"));

        var waiting = front.send(Append.of(Event.of("Seen")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(99))));
        front.commit(buy("seat:2"));

        assertThat(waiting).isNotDone();
        leader.consensus.nextConfirmation().complete(0L);
        assertThat(((Invalid) waiting.join()).kind()).isEqualTo(Invalid.Kind.BEYOND_HEAD);
        await(() -> leader.store().memory().usedBytes() == 0);
    }

    @Test
    void anAppendIsUnknownOnceItsBundleMayHaveArrived() throws InterruptedException {
        CompletableFuture<AppendResult> underAFrozenLeader = front.send(buy("seat:1"), Duration.ofHours(1));
        leader.consensus.nextProposal();
        front.consensus.follow(voter("n3"));

        assertThat(underAFrozenLeader).succeedsWithin(PATIENCE).isInstanceOf(Unknown.class);
        assertThat(front.send(buy("seat:2")).join()).as("nobody listens there").isInstanceOf(Refused.class);

        front.consensus.follow(leader.consensus.self);
        CompletableFuture<AppendResult> underADeadLeader = front.send(buy("seat:3"), Duration.ofHours(1));
        leader.consensus.nextProposal();
        leader.close();

        assertThat(underADeadLeader).succeedsWithin(PATIENCE).isInstanceOf(Unknown.class);
    }

    /** Sends it as a front would whose index says, as of the last batch, that its key is new and its one clause holds. */
    private AppendResult claimNothingStandsAgainst(Append append, String sender, long index) {
        var findings = new Forwarded.Resolved(Batch.parse(lastBatch).hash(), ByteBuffer.allocate(2 * Long.BYTES));
        ByteBuffer body = ByteBuffer.wrap(ToWire.append(append).toByteArray());
        var bundle = new Bundle(
                sender, index, List.of(new Forwarded(1, PATIENCE.toNanos(), Forwarded.Kind.APPEND, body, findings)));

        List<AppendResult> answers = new ArrayList<>();
        try (var network = PeerNetwork.open(PeerOptions.of("test", voter(sender), "127.0.0.1:0"))) {
            byte[] reply = network.call(
                            leader.consensus.self.peerAddress(), PeerServices.BUNDLE, bundle.encode(), PATIENCE)
                    .join();
            for (long ticket;
                    (ticket = Verdicts.read(reply, (ofRequest, _) -> answers.addAll(ofRequest)))
                            != Verdicts.COMPLETE; ) {
                byte[] more = ByteBuffer.allocate(Long.BYTES).putLong(ticket).array();
                reply = network.call(leader.consensus.self.peerAddress(), PeerServices.MORE_VERDICTS, more, PATIENCE)
                        .join();
            }
        }
        return answers.getFirst();
    }

    private <T> T commit(CompletableFuture<T> answer) throws InterruptedException {
        lastBatch = leader.consensus.nextProposal().batch();
        leader.consensus.commit(lastBatch);
        return answer.join();
    }

    private void giveTheFront(byte[] batch) {
        front.consensus.commit(batch);
        await(() -> detail(front, "indexHead").equals(Batch.parse(batch).lastPosition()));
    }

    private Object fronts(String figure) {
        return requireNonNull(((Map<?, ?>) detail(leader, "fronts")).get(figure));
    }

    private static Object detail(ScriptedNode node, String name) {
        return requireNonNull(node.store().status().details().get(name));
    }

    private static PeerNetwork withoutIndex(Member voter) {
        var network = PeerNetwork.open(PeerOptions.of("test", voter, voter.peerAddress()));
        network.serve(
                PeerServices.POLL_FINDINGS,
                _ -> CompletableFuture.completedFuture(Opinion.encode(List.of(Opinion.None.UNABLE))));
        return network;
    }

    private Member voter(String id) {
        return new Member(id, ports.freeAddress(), "", "", true);
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }

    private static Append useCode() {
        return Append.of(Event.of("Used", "code:X")).within(Limit.atMost(1, Query.typeAndTags("Used", "code:X")));
    }
}
