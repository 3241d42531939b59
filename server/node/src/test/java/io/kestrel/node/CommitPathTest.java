package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.ScriptedConsensus.Proposal;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Why a seat is never sold twice, one hazard at a time. */
class CommitPathTest {
    private static final Duration BRIEFLY = Duration.ofMillis(300);

    private Path folder;
    private ScriptedNode node;
    private ScriptedConsensus consensus;

    @BeforeEach
    void start(@TempDir Path temporary) {
        folder = temporary;
        restart(NodeSize.tiny());
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void rivalsInOneBatchHaveOneWinner() throws InterruptedException {
        node.close();
        restart(NodeSize.tiny().withBatching(1, Duration.ZERO));
        node.send(buy("seat:Z9", "fan:zed"));
        Proposal fillsThePipeline = consensus.nextProposal();

        var ada = node.send(buy("seat:A1", "fan:ada"));
        var bo = node.send(buy("seat:A1", "fan:bo"));
        consensus.commitsAtOnce = true;
        consensus.commit(fillsThePipeline.batch());

        assertThat(List.of(ada.join(), bo.join())).containsExactlyInAnyOrder(committedAt(2), conflictAt(2));
    }

    @Test
    void aCandidateHoldsAppendsAndJudgesThemAfterAllThatCameBeforeItsTerm() throws InterruptedException {
        node.send(buy("seat:A1", "fan:ada"));
        Proposal ofTheOldTerm = consensus.nextProposal();
        consensus.standing = true;
        consensus.stepDown();

        var rival = node.send(buy("seat:A1", "fan:bo"));
        var other = node.send(buy("seat:A2", "fan:cy"));
        consensus.commit(ofTheOldTerm.batch());
        consensus.commitsAtOnce = true;
        consensus.lead();

        assertThat(List.of(rival.join(), other.join())).containsExactly(conflictAt(1), committedAt(2));
    }

    @Test
    void aCandidateThatLosesRefusesWhatItHeld() {
        consensus.standing = true;
        consensus.stepDown();
        var held = node.send(buy("seat:A1", "fan:ada"));
        ScriptedNode.await(consensus::hasAppendsWaiting);

        consensus.standing = false;

        assertThat(held.join())
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refused -> assertThat(refused.reason()).contains("leader changed"));
    }

    @Test
    void aLeaderThatIsElectedAgainWhileItRefusesWhatItHeldRefusesNoMore() {
        consensus.commitsAtOnce = true;
        consensus.standing = true;
        consensus.stepDown();
        var first = node.send(buy("seat:A1", "fan:ada"));
        ScriptedNode.await(consensus::hasAppendsWaiting);
        // This runs on the commit loop's thread, in the middle of the refusal.
        var later = first.thenCompose(_ -> {
            consensus.lead();
            var sent = node.send(buy("seat:A2", "fan:bo"));
            ScriptedNode.await(consensus::hasAppendsWaiting);
            return sent;
        });

        consensus.standing = false;

        assertThat(later.join()).isEqualTo(committedAt(1));
        assertThat(first.join()).isInstanceOf(AppendResult.Refused.class);
    }

    @Test
    void consensusIsToldOfAHugeAppendOnlyWhileItIsSequenced() {
        consensus.commitsAtOnce = true;
        var told = new AtomicBoolean();
        node.whenARoundReadsTheClock = () -> told.set(consensus.isSequencingHugeAppend());
        Limit roomy = Limit.atMost(10, Query.tagged("fan:ada"));
        Event large = Event.of("Sold", "fan:ada").withData("x".repeat(600_000));

        assertThat(node.send(Append.of(large, large).within(roomy)).join()).isInstanceOf(Committed.class);
        assertThat(told).isTrue();

        assertThat(node.send(Append.of(large).within(roomy)).join()).isInstanceOf(Committed.class);
        assertThat(told).isFalse();
    }

    @Test
    void aRivalInTheNextBatchHearsNothingUntilTheWinnerHasCommitted() throws InterruptedException {
        var ada = node.send(buy("seat:A1", "fan:ada"));
        Proposal first = consensus.nextProposal();

        assertThat(node.send(buy("seat:A1", "fan:cy"), BRIEFLY).join()).isNotInstanceOf(Conflict.class);
        var bo = node.send(buy("seat:A1", "fan:bo"));
        consensus.commit(first.batch());

        assertThat(ada.join()).isEqualTo(committedAt(1));
        assertThat(bo.join()).isEqualTo(conflictAt(1));
    }

    @Test
    void aRivalThatNeverCommitsCausesNoConflictThoughAnotherEventTakesItsPosition() throws InterruptedException {
        var ada = node.send(buy("seat:A1", "fan:ada"));
        consensus.nextProposal();
        Append boBuys = buy("seat:A1", "fan:bo");
        var bo = node.send(boBuys);

        consensus.stepDown();
        consensus.commit(batchOfAnotherLeader(Event.of("Sold", "seat:B2")));

        assertThat(ada.join()).isInstanceOf(Unknown.class);
        assertThat(bo.join()).isInstanceOfAny(Unknown.class, Refused.class);
        consensus.lead();
        assertThat(node.committingAtOnce().send(boBuys).join()).isEqualTo(committedAt(2));
    }

    @Test
    void aNewLeaderKnowsTheLastLeadersSaleBeforeItsIndexDoes() {
        consensus.stepDown();
        node.node.state().indexer().hold(true);
        consensus.commit(batchOfAnotherLeader(Event.of("Sold", "seat:A1")));
        consensus.lead();
        consensus.commitsAtOnce = true;

        assertThat(node.send(buy("seat:A1", "fan:cy"), BRIEFLY).join()).isNotInstanceOf(Committed.class);
        var bo = node.send(buy("seat:A1", "fan:bo"));
        node.node.state().indexer().hold(false);

        assertThat(bo.join()).isEqualTo(conflictAt(1));
    }

    @Test
    void aBatchCheckedAgainstADroppedOneIsSkippedEverywhere() throws InterruptedException {
        Append adaBuys = buy("seat:A1", "fan:ada");
        var ada = node.send(adaBuys);
        Proposal dropped = consensus.nextProposal();
        Append boBuys = buy("seat:A2", "fan:bo");
        var bo = node.send(boBuys);
        Proposal next = consensus.nextProposal();

        dropped.onDropped().run();
        consensus.commit(next.batch());
        consensus.passBarriers();

        assertThat(List.of(ada.join(), bo.join())).hasOnlyElementsOfType(Unknown.class);
        assertThat(node.events()).isEmpty();
        assertThat(node.committingAtOnce().commit(boBuys)).isEqualTo(committedAt(1));
        assertThat(node.commit(adaBuys)).isEqualTo(committedAt(2));

        node.close();
        EventIndex.destroy(folder.resolve("index"));
        restart(NodeSize.tiny());
        assertThat(node.events())
                .containsExactly(boBuys.events().getFirst(), adaBuys.events().getFirst());
    }

    @Test
    void aDropThatNobodyReportsIsNoticedWhenTheNextBatchDoesNotChain() throws InterruptedException {
        Append adaBuys = buy("seat:A1", "fan:ada");
        var ada = node.send(adaBuys);
        consensus.nextProposal();
        node.send(buy("seat:A2", "fan:bo"));

        consensus.commit(consensus.nextProposal().batch());
        consensus.passBarriers();

        assertThat(ada.join()).isInstanceOf(Unknown.class);
        assertThat(node.committingAtOnce().commit(adaBuys)).isEqualTo(committedAt(1));
    }

    @Test
    void anIndexHeldBackCostsTimeButNeverASeat() {
        node.committingAtOnce().node.state().indexer().hold(true);
        node.commit(buy("seat:A1", "fan:ada"));

        List<CompletableFuture<AppendResult>> crowd = new ArrayList<>();
        for (int fan = 0; fan < 200; fan++) crowd.add(node.send(buy("seat:B" + fan % 100, "fan:" + fan)));
        var late = node.send(buy("seat:A1", "fan:bo"));
        ScriptedNode.await(() -> node.store().status().head().value() > 10);
        assertThat(node.send(buy("seat:C1", "fan:cy"), BRIEFLY).join())
                .as("the window is full")
                .isInstanceOf(Refused.class);
        node.node.state().indexer().hold(false);

        assertThat(late.join()).isEqualTo(conflictAt(1));
        assertThat(crowd.stream().map(CompletableFuture::join).filter(Committed.class::isInstance))
                .hasSize(100);
        assertThat(node.events()).hasSize(101);
    }

    @Test
    void aSmallBatchIsNotCutShortByTheWindowButTheNextWaitsForRoom() throws InterruptedException {
        node.close();
        restart(NodeSize.tiny().withBatching(1, Duration.ZERO));
        node.node.state().indexer().hold(true);
        node.send(buy("seat:Z9", "fan:zed"));
        Proposal fillsThePipeline = consensus.nextProposal();
        List<CompletableFuture<AppendResult>> crowd = new ArrayList<>();
        for (int fan = 0; fan < 40; fan++) crowd.add(node.send(buy("seat:B" + fan, "fan:" + fan)));
        var rival = node.send(buy("seat:B39", "fan:bo"));

        consensus.commitsAtOnce = true;
        consensus.commit(fillsThePipeline.batch());

        assertThat(crowd).allSatisfy(sale -> assertThat(sale.join()).isInstanceOf(Committed.class));
        assertThat(node.send(buy("seat:C1", "fan:cy"), BRIEFLY).join()).isInstanceOf(Refused.class);
        node.node.state().indexer().hold(false);
        assertThat(rival.join()).isEqualTo(conflictAt(41));
    }

    @Test
    void behindAFullWindowAModestClientOvertakesAnothersBacklog() {
        node.committingAtOnce().node.state().indexer().hold(true);
        List<CompletableFuture<AppendResult>> backlog = new ArrayList<>();
        for (int fan = 0; fan < 300; fan++) backlog.add(node.send(buy("seat:B" + fan, "fan:" + fan)));
        var modest = node.store().append(Group.of(buy("seat:A1", "fan:ada")), Caller.within(2, Duration.ofMinutes(1)));
        // Left to race, the backlog's thread may be through all of it before the modest one's is next given a core.
        // So it stands still after the append that it has in hand. What has left the pool by then is still ahead.
        node.node.workers().resolves().submit(ScriptedNode.caller(), modest::join, true);

        node.node.state().indexer().hold(false);

        assertThat(((Committed) modest.join().getFirst()).first().value()).isLessThan(200);
        backlog.forEach(CompletableFuture::join);
    }

    @Test
    void whatWasAppliedIsServedThoughTheDiskStillHoldsADeposedLeadersEvents() {
        consensus.stepDown();
        node.node
                .state()
                .log()
                .append(List.of(
                        new LogEntry(1, 1, LogEntry.Kind.BATCH, batchOfAnotherLeader(Event.of("NeverCommitted")))));
        consensus.diskStalled = true;
        Event real = Event.of("Sold", "seat:A1").withData("x".repeat(10_000));
        consensus.commit(batchOfAnotherLeader(real));
        consensus.lead();

        assertThat(node.events()).containsExactly(real);
        consensus.writeToDisk();
        assertThat(node.node.state().applied().durableThrough()).isEqualTo(1);
        assertThat(node.events()).containsExactly(real);
    }

    @Test
    void aKeyIsAResendOnlyWithTheSameEvents() {
        Append sale = Append.of(Event.of("Sold", "seat:A1", "fan:ada")).withKey("order-1");
        node.committingAtOnce().commit(sale);

        assertThat(node.commit(Append.of(Event.of("Sold", "fan:ada", "seat:A1")).withKey("order-1")))
                .isEqualTo(new Committed(Position.of(1), Position.of(1), true));
        assertThat(node.send(Append.of(Event.of("Sold", "seat:A1", "fan:bo")).withKey("order-1"))
                        .join())
                .isInstanceOfSatisfying(
                        Invalid.class, invalid -> assertThat(invalid.kind()).isEqualTo(Invalid.Kind.KEY_REUSED));
    }

    @Test
    void aRetryUnderAnotherTraceIsAResend() {
        Event sale = Event.of("Sold", "seat:A1").withMetadata(Map.of("by", "ada", "traceparent", "00-1-1-01"));
        node.committingAtOnce().commit(Append.of(sale).withKey("order-1"));

        for (var metadata :
                List.of(Map.of("by", "ada"), Map.of("by", "ada", "traceparent", "00-2-2-01", "TraceState", "a=b")))
            assertThat(node.commit(Append.of(sale.withMetadata(metadata)).withKey("order-1")))
                    .isEqualTo(new Committed(Position.of(1), Position.of(1), true));
        for (var metadata : List.of(Map.of("traceparent", "00-1-1-01"), Map.of("by", "ada", "for", "bo")))
            assertThat(node.send(Append.of(sale.withMetadata(metadata)).withKey("order-1"))
                            .join())
                    .isInstanceOfSatisfying(
                            Invalid.class,
                            invalid -> assertThat(invalid.message())
                                    .startsWith("has already committed the events at positions 1 to 1"));
        assertThat(node.events()).containsExactly(sale);
    }

    @Test
    void onlyALeaderThatHasConfirmedItsHeadCallsAnAfterInvalid() {
        Append ahead = Append.of(Event.of("Sold")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(7)));

        assertThat(node.send(ahead).join())
                .isInstanceOfSatisfying(
                        Invalid.class, invalid -> assertThat(invalid.field()).isEqualTo("condition[0].after"));
        consensus.hasMajority = false;
        assertThat(node.send(ahead, BRIEFLY).join()).isInstanceOf(Refused.class);
    }

    @Test
    void aLeaderThatIsCutOffCallsNothingAConflictSinceItsSuccessorMayHaveAcknowledgedTheKey() {
        node.committingAtOnce().commit(buy("seat:A1", "fan:ada"));
        Append boBuys = buy("seat:A1", "fan:bo");

        consensus.hasMajority = false;
        assertThat(node.send(boBuys, BRIEFLY).join()).isInstanceOfAny(Unknown.class, Refused.class);

        consensus.hasMajority = true;
        assertThat(node.send(boBuys).join()).isEqualTo(conflictAt(1));
    }

    @Test
    void aConflictCarriesTheMissedEventsOnRequest() {
        Append first = buy("seat:A1", "fan:ada");
        node.committingAtOnce().commit(first);
        node.commit(buy("seat:A2", "fan:cy"));

        Conflict conflict =
                (Conflict) node.send(buy("seat:A1", "fan:bo").askingForMissed()).join();

        AppendResult.Missed missed = Objects.requireNonNull(conflict.missed());
        assertThat(missed.events()).extracting(StoredEvent::event).isEqualTo(first.events());
        assertThat(missed.truncated()).isFalse();
    }

    @Test
    void noMissedEventIsReadIfThereAreTooManyToCatchUpFrom() {
        node.committingAtOnce().commit(Append.of(Collections.nCopies(300, Event.of("Viewed", "show:1"))));
        Append late = Append.of(Event.of("Sold")).onlyIf(Clause.noneEver(Query.tagged("show:1")));

        Conflict conflict = (Conflict) node.send(late.askingForMissed()).join();

        assertThat(conflict.missed()).isEqualTo(new AppendResult.Missed(List.of(), Position.of(300), true));
    }

    @Test
    void missedEventsThatAreCutShortHaveNoHoles() {
        Event large = Event.of("Viewed", "show:1").withData("x".repeat(600_000));
        node.committingAtOnce().commit(Append.of(large, large, large));
        node.commit(buy("seat:A1", "fan:ada"));
        Append late = Append.of(Event.of("Sold"))
                .onlyIf(Clause.noneEver(Query.tagged("seat:A1")), Clause.noneEver(Query.tagged("show:1")));

        Conflict conflict = (Conflict) node.send(late.askingForMissed()).join();

        AppendResult.Missed missed = Objects.requireNonNull(conflict.missed());
        assertThat(missed.truncated()).isTrue();
        assertThat(missed.events())
                .isNotEmpty()
                .allMatch(stored -> stored.position().value() <= missed.events().size());
    }

    @Test
    void aGreedyClientIsRefusedWhileAModestOneStillGetsIn() throws InterruptedException {
        Event large = Event.of("Upload").withData("x".repeat(1 << 20));
        MemoryAccount.Group token = new MemoryAccount(256 << 20, 0).newGroup(true);
        MemoryAccount.Share greedyShare = token.newShare();
        List<CompletableFuture<AppendResult>> greedy = Stream.generate(
                        () -> node.send(Append.of(large), Caller.within(1, ScriptedNode.PATIENCE), greedyShare))
                .limit(40)
                .toList();
        assertThat(greedy.getLast()).isCompletedWithValueMatching(Refused.class::isInstance);

        var modest = node.send(buy("seat:A1", "fan:ada"), Caller.within(2, ScriptedNode.PATIENCE), token.newShare());
        // A read of everything would be cut short by the uploads before it.
        while (node.read(Selection.count(Query.tagged("seat:A1"))).first().count() == 0)
            consensus.commit(consensus.nextProposal().batch());

        assertThat(modest.join()).isInstanceOf(Committed.class);
    }

    @Test
    void stoppingAnswersEveryCallInProgress() throws InterruptedException {
        var ada = node.send(buy("seat:A1", "fan:ada"));
        consensus.nextProposal();

        node.close();

        assertThat(ada).isDone();
        assertThat(ada.join()).isInstanceOf(Unknown.class);
        assertThat(node.send(buy("seat:A2", "fan:bo")).join()).isInstanceOf(Refused.class);
    }

    private void restart(NodeSize size) {
        node = new ScriptedNode(folder, size);
        consensus = node.consensus;
    }

    private static Append buy(String seat, String fan) {
        return Append.of(Event.of("Sold", seat, fan)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }

    private static byte[] batchOfAnotherLeader(Event event) {
        return Batch.seal(ChainHead.EMPTY, 9, 0, List.of(EncodedAppend.of(Keys.next(), List.of(event))))
                .bytes();
    }

    private static Committed committedAt(long position) {
        return new Committed(Position.of(position), Position.of(position), false);
    }

    private static Conflict conflictAt(long position) {
        return new Conflict(new BrokenClause(0, Position.of(position)));
    }
}
