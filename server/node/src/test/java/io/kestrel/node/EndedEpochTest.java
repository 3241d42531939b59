package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.ScriptedConsensus.Proposal;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No answer comes from what a sequencer believed after its epoch had ended. One kind of answer at a time. */
class EndedEpochTest {
    private static final Append ADA_BUYS = buy("seat:A1", "fan:ada");
    private static final Limit ONE_HOLD =
            Limit.atMost(1, Query.typeAndTags("Held", "seat:A1")).less(Query.typeAndTags("Released", "seat:A1"));

    private final CompletableFuture<Boolean> roundGoesOn = new CompletableFuture<>();
    private ScriptedNode node;
    private ScriptedConsensus consensus;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new ScriptedNode(folder, NodeSize.of(1L << 30, 2));
        consensus = node.consensus;
    }

    @AfterEach
    void stop() {
        roundGoesOn.complete(true);
        node.close();
    }

    @Test
    void aResendIsNotConfirmedByASaleThatWasLost() throws InterruptedException {
        assertUnsettled(inTheRoundOfALostSale(Group.of(ADA_BUYS)));

        assertThat(node.send(ADA_BUYS).join()).isInstanceOf(Conflict.class);
    }

    @Test
    void anAbandonDoesNotReportASaleThatWasLost() throws InterruptedException {
        assertUnsettled(inTheRoundOfALostSale(Group.abandoning(ADA_BUYS.key())));
    }

    @Test
    void aKeyIsNotCalledReusedOverASaleThatWasLost() throws InterruptedException {
        assertUnsettled(inTheRoundOfALostSale(Group.of(buy("seat:B2", "fan:ada").withKey(ADA_BUYS.key()))));
    }

    @Test
    void aBalanceThatFellBeforeTheCallDeclinesNothing() throws InterruptedException {
        Append hold = Append.of(Event.of("Held", "seat:A1")).within(ONE_HOLD);
        node.committingAtOnce().commit(hold);

        assertUnsettled(behindAStraggler(
                        () -> node.send(Append.of(Event.of("Released", "seat:A1"))),
                        () -> node.send(hold.withKey("again").withNeverSent(true)))
                .join());
    }

    @Test
    void aRuleThatWasRemovedBeforeTheCallDeclinesNothing() throws InterruptedException {
        node.committingAtOnce();
        change(RuleChange.set(Rule.onPrefix("none", "seat:", 0, "Held"))).join();

        assertUnsettled(behindAStraggler(
                        () -> change(RuleChange.remove("none")),
                        () -> node.send(Append.of(Event.of("Held", "seat:A1")).withNeverSent(true)))
                .join());
    }

    @Test
    void aKeyThatCommittedBeforeTheCallGetsNoConflict() throws InterruptedException {
        node.committingAtOnce().commit(buy("seat:A1", "fan:bo"));

        assertUnsettled(behindAStraggler(
                        () -> node.send(Append.of(ADA_BUYS.events()).withKey(ADA_BUYS.key())),
                        () -> node.send(ADA_BUYS))
                .join());
    }

    @Test
    void aRuleIsOneTooManyOnlyByTheLogAndOnlyIfItsChangeIsNew() throws InterruptedException {
        consensus.stepDown();
        commitElsewhere(
                List.of(),
                IntStream.range(1, Limits.RULES)
                        .<ControlRecord>mapToObj(i -> new ControlRecord.RuleAdded(rule("rule-" + i)))
                        .toList());
        consensus.lead();
        node.committingAtOnce();
        RuleChange made = RuleChange.set(rule("brief"));
        Position madeAt = change(made).join();
        change(RuleChange.remove("brief")).join();
        change(RuleChange.set(rule("last"))).join();

        assertThat(change(made).join()).isEqualTo(madeAt);
        assertThatThrownBy(change(RuleChange.set(rule("more")))::join)
                .hasCauseInstanceOf(InvalidRequestException.class);
        var afterARemoval =
                behindAStraggler(() -> change(RuleChange.remove("last")), () -> change(RuleChange.set(rule("more"))));
        assertThatThrownBy(afterARemoval::join).hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void aKeyThatWasClosedBeforeTheCallComesBeforeAnAfterBeyondTheHead() {
        node.committingAtOnce().commit(buy("seat:Z9", "fan:zed"));
        node.read(Selection.count(Query.ALL));
        node.node.state().indexer().hold(true);
        send(Group.abandoning("order-1")).join();
        Append ahead = ADA_BUYS.withKey("order-1").onlyIf(Clause.noneAfter(Query.ALL, Position.of(7)));

        assertThat(node.send(ahead, Duration.ofMillis(300)).join()).isNotInstanceOf(AppendResult.Invalid.class);

        node.node.state().indexer().hold(false);
        assertThat(node.send(ahead).join()).isInstanceOf(Declined.class);
    }

    @Test
    void ofTwoEpochsThatSealTheSameBatchOnlyTheFirstSaysThatItWroteIt() throws InterruptedException {
        // The log is ahead of the clock, so both batches take its time. A salt would tell them apart.
        consensus.format = EntryFormat.EXTENDED_RECORDS;
        consensus.stepDown();
        long aheadMillis = Instant.now().plus(Duration.ofMinutes(10)).toEpochMilli();
        var earlier = EncodedAppend.of("earlier", List.of(Event.of("Seen")));
        consensus.commit(
                Batch.seal(ChainHead.EMPTY, 1, aheadMillis, List.of(earlier)).bytes());
        consensus.lead();
        var first = node.send(ADA_BUYS);
        Proposal straggler = consensus.nextProposal();
        consensus.failToHandOver();
        var resend = node.send(ADA_BUYS);
        Proposal twin = consensus.nextProposal();
        assertThat(Batch.parse(twin.batch()).head())
                .isEqualTo(Batch.parse(straggler.batch()).head());

        consensus.commit(straggler.batch());
        consensus.commit(twin.batch());

        assertThat(List.of(first.join(), resend.join()))
                .filteredOn(answer -> answer instanceof Committed done && !done.duplicate())
                .hasSizeLessThan(2);
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoDuplicateEither() {
        node.committingAtOnce().commit(ADA_BUYS);

        consensus.hasMajority = false;
        assertUnsettled(node.send(ADA_BUYS, Duration.ofMillis(300)).join());

        consensus.hasMajority = true;
        assertThat(node.send(ADA_BUYS).join()).isEqualTo(new Committed(Position.of(1), Position.of(1), true));
    }

    /**
     * Ada's sale is sequenced at position 1, and the commit loop stalls in its next round. Another leader sells the seat to Bo
     * at that position, and this node leads again. Then {@code late} arrives, and the old epoch's round takes it.
     */
    private AppendResult inTheRoundOfALostSale(Group late) throws InterruptedException {
        node.send(ADA_BUYS);
        consensus.nextProposal();
        var stalled = new CompletableFuture<Boolean>();
        node.whenARoundReadsTheClock = () -> {
            stalled.complete(true);
            roundGoesOn.join();
        };
        node.send(Append.of(Event.of("StallsTheRound")).notAfter(Instant.EPOCH.plusSeconds(1)));
        stalled.join();

        consensus.stepDown();
        commitElsewhere(List.of(EncodedAppend.of("bo", buy("seat:A1", "fan:bo").events())), List.of());
        consensus.lead();
        node.read(Selection.count(Query.ALL));
        var answer = send(late);
        ScriptedNode.await(consensus::hasAppendsWaiting);
        roundGoesOn.complete(true);
        return answer.join();
    }

    /**
     * A batch is in flight while a hand-over fails, so a new epoch of the same term begins without it. It commits before {@code
     * late} is sent, but is applied here only after that has been judged.
     */
    private <T> CompletableFuture<T> behindAStraggler(Supplier<?> straggler, Supplier<CompletableFuture<T>> late)
            throws InterruptedException {
        consensus.commitsAtOnce = false;
        var _ = straggler.get();
        Proposal inFlight = consensus.nextProposal();
        consensus.failToHandOver();

        consensus.hasMajority = false;
        CompletableFuture<T> answer = late.get();
        CompletableFuture<Long> confirmation = consensus.nextConfirmation();
        consensus.commit(inFlight.batch());
        confirmation.complete(consensus.durableIndex());
        return answer;
    }

    private void commitElsewhere(List<EncodedAppend> appends, List<ControlRecord> records) {
        consensus.commit(Batch.seal(node.node.state().applied().head(), 9, 0, appends, records)
                .bytes());
    }

    private CompletableFuture<AppendResult> send(Group group) {
        return node.store().append(group, caller()).thenApply(List::getFirst);
    }

    private CompletableFuture<Position> change(RuleChange change) {
        return node.node.administration().changeRule(change, caller());
    }

    private static void assertUnsettled(AppendResult answer) {
        assertThat(answer).isInstanceOfAny(Unknown.class, Refused.class);
    }

    private static Rule rule(String name) {
        return Rule.onPrefix(name, name + ":", 1, "Held");
    }

    private static Append buy(String seat, String fan) {
        return Append.of(Event.of("Sold", seat, fan)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }
}
