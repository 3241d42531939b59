package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.MILLISECOND;
import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static io.kestrel.consensus.core.ScriptedWorld.fit;
import static io.kestrel.consensus.core.ScriptedWorld.response;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderTest {
    private final ScriptedWorld world = new ScriptedWorld();
    private final VoterCore core = world.core;
    private final List<Completion> ends = new ArrayList<>();

    @BeforeEach
    void lead() {
        world.win();
        world.lead(100, _ -> fit());
    }

    private void retire() {
        core.retire(() -> ends.add(Completion.DONE));
    }

    private void ask(MembershipChange.Kind kind, String id) {
        core.change(new MembershipChange.Command(kind, id, ""), ends::add);
    }

    @Test
    void aLeaderKnowsItselfAndWantsNoOtherFromTheMomentThatItWins() {
        assertThat(core.knownLeader()).isEqualTo("n1");

        var winner = new ScriptedWorld();
        winner.win();
        assertThat(winner.core.status().wantsLeader()).isFalse();
    }

    @Test
    void aTermWhoseCampaignHasBeenReplacedIsNotLed() {
        world.term = 2;
        core.readIndex(ends::add);
        assertThat(ends).containsExactly(Leader.NOT_LEADING);
    }

    @Test
    void heartbeatsKeepPaceWithAShortTimeout() {
        var hasty = new ScriptedWorld(120 * MILLISECOND, CONFIRMED);
        hasty.win();
        for (; hasty.now < 100 * MILLISECOND; hasty.now += 10 * MILLISECOND) hasty.core.tick();
        assertThat(hasty.sent).hasSize(20);
    }

    @Test
    void confirmedProcessesGetNoBarrier() {
        assertThat(world.proposed).isEmpty();
    }

    @Test
    void aLeaderThatHasNotStartedAnswersNoRead() {
        world.started = false;
        core.readIndex(ends::add);
        assertThat(ends).containsExactly(Leader.NOT_LEADING);
    }

    /** The index could then be one that a later leader has told it of, and would go out under the old term. */
    @Test
    void aCommitIndexThatWasReadAsTheLeaderWasDeposedIsNotUsed() {
        world.onCommitIndexRead = () -> world.leads = false;
        core.onApplied(100);
        world.leads = true;
        core.readIndex(ends::add);

        assertThat(world.sent).isEmpty();
        assertThat(ends).containsExactly(Leader.NOT_LEADING);
    }

    @Test
    void aCommitIndexThatFallsIsFatal() {
        core.readIndex(ends::add);
        world.answer(_ -> fit());
        world.commitIndex--;
        assertThatThrownBy(() -> core.readIndex(ends::add)).hasMessageContaining("fell from 100 to 99");
    }

    @Test
    void soIsLeadingAnEarlierTerm() {
        world.term = 3;
        world.win();
        core.tick();
        world.term = 2;
        assertThatThrownBy(core::tick).hasMessageContaining("leads term 2 after term 3");
    }

    @Test
    void aLeaderSaysWhyItGivesUp() {
        world.lead(1000, _ -> null);
        assertThat(world.warnings).containsExactly("n1 gives up leading term 1: too few confirmed voters answer");
    }

    @Test
    void aSecondHandoverJoinsTheFirstAndAThirdFollowsIt() {
        retire();
        retire();
        assertThat(world.sent).hasSize(1);
        world.answer(_ -> response(CONFIRMED, Health.IMPAIRED, 100, 1));
        assertThat(ends).hasSize(2);
        assertThat(world.handOvers).as("its successor had become unfit").isEmpty();
        assertThat(world.proposed).isEmpty();

        retire();
        assertThat(world.sent).hasSize(1);
    }

    @Test
    void aHandoverIsNotBegunAfterItsTermOrItsTime() {
        retire();
        world.leads = false;
        world.answer(_ -> fit());
        assertThat(ends).hasSize(1);

        world.leads = true;
        retire();
        ScriptedWorld.Sent late = world.sent.removeFirst();
        world.lead(2500, _ -> fit());
        late.answer().accept(fit());

        assertThat(ends).hasSize(2);
        assertThat(world.handOvers).isEmpty();
    }

    @Test
    void aHandoverThatRaftRefusesEndsOnce() {
        retire();
        world.answer(_ -> fit());
        world.handOvers.getFirst().accept(new Completion.TryLater("busy"));
        assertThat(ends).hasSize(1);
        assertThat(world.sent).isEmpty();

        world.lead(3000, _ -> fit());
        assertThat(ends).hasSize(1);
    }

    @Test
    void anUnfitLeaderThatRaftKeepsFromHandingOverResigns() {
        world.serves = false;
        world.lead(200, _ -> fit());
        world.handOvers.getFirst().accept(new Completion.TryLater("busy"));
        world.lead(600, _ -> fit());

        assertThat(world.handOvers).hasSize(1);
        assertThat(world.warnings).hasSize(2).last().asString().contains("gives up");
    }

    @Test
    void aSuccessorThatAnsweredStaysACandidate() {
        world.lead(60, peer -> peer.equals("n2") ? fit() : response(CONFIRMED, Health.IMPAIRED, 100, 1));
        retire();
        world.answer(_ -> fit());
        world.handOvers.getFirst().accept(new Completion.TryLater("busy"));

        retire();
        assertThat(world.sent).hasSize(1);
    }

    @Test
    void aHandoverWaitsToHearWhoLeadsNext() {
        retire();
        world.answer(_ -> fit());
        world.appliedTerm = 2;
        core.tick();
        assertThat(ends).isEmpty();
    }

    @Test
    void timeSpentHandingOverIsNoStall() {
        world.lastIndex++;
        world.appendsWait = true;
        retire();
        world.lead(1500, _ -> fit());
        world.handOvers.getFirst().accept(new Completion.TryLater("busy"));
        world.lead(800, _ -> fit());

        assertThat(world.warnings).isEmpty();
    }

    @Test
    void aStallBeginsWhenWorkDoesAndNotWhenItWasLastLookedFor() {
        var timer = new StallTimer();
        timer.stalledNanos(false, 0, 0);
        assertThat(timer.stalledNanos(true, 0, 500)).isZero();
        assertThat(timer.stalledNanos(false, 0, 900)).as("and ends with it").isZero();
    }

    @Test
    void aStalledLeaderHandsOverToAVoterThatReachesAFitMajority() {
        var olderButCutOff = new HeartbeatResponse(
                new Incarnation(2, CONFIRMED), 1, 100, Health.FIT, false, true, 9, Calls.REACH_LEADER, false);
        world.appendsWait = true;
        world.lead(1000, peer -> peer.equals("n2") ? fit() : olderButCutOff);

        assertThat(world.warnings).singleElement().asString().contains("hands leadership to n2");
    }

    @Test
    void aStalledLeaderThatNobodyCouldReplaceIsStillReplacedForBeingUnfit() {
        world.voters = Voters.of(List.of("n1", "n2", "n3", "n4", "n5"));
        var alone = new HeartbeatResponse(
                new Incarnation(2, CONFIRMED), 1, 100, Health.FIT, false, true, 1, Calls.REACH_LEADER, false);
        Function<String, @Nullable HeartbeatResponse> oneIsFit =
                peer -> peer.equals("n2") ? alone : response(CONFIRMED, Health.IMPAIRED, 100, 1);
        world.appendsWait = true;
        world.lead(1500, oneIsFit);
        assertThat(world.warnings).isEmpty();

        world.disk = Health.IMPAIRED;
        world.lead(200, oneIsFit);
        assertThat(world.warnings).containsExactly("n1 hands leadership to n2: its disk is full, stalled or damaged");
    }

    @Test
    void aLeaderThatIsNotYetConfirmedChangesNothingAndIsGivenTimeToBecomeReady() {
        var sealed = new ScriptedWorld(TIMEOUT, SEALED);
        sealed.win();
        sealed.core.change(new MembershipChange.Command(MembershipChange.Kind.TRANSFER, "n1", ""), ends::add);
        sealed.lead(100, _ -> fit());
        sealed.serves = false;
        sealed.lead(400, _ -> fit());

        assertThat(ends).isEmpty();
        assertThat(sealed.warnings).isEmpty();
    }

    @Test
    void aRemovalThatHasEndedDoesNotGoOn() {
        world.voters = Voters.of(List.of("n1", "n2", "n3", "n4"));
        ask(MembershipChange.Kind.REMOVE, "n3");
        core.tick();
        world.leads = false;
        core.tick();
        world.answer(_ -> fit());

        assertThat(ends).singleElement().isInstanceOf(Completion.TryLater.class);
        assertThat(world.voters.all()).hasSize(4);
    }

    @Test
    void aTransferThatWasRefusedDoesNotBeginLater() {
        world.lead(60, _ -> response(CONFIRMED, Health.IMPAIRED, 100, 1));
        ask(MembershipChange.Kind.TRANSFER, "n2");
        world.lead(700, _ -> response(CONFIRMED, Health.IMPAIRED, 100, 1));
        world.lead(200, _ -> fit());

        assertThat(ends).hasSize(1);
        assertThat(world.handOvers).isEmpty();
    }

    @Test
    void aRepeatedRequestProposesOneBarrierAndNoChange() {
        ask(MembershipChange.Kind.ADD, "n2");
        world.lead(100, _ -> fit());
        assertThat(world.proposed).containsExactly(Barrier.PLAIN);

        var other = new ScriptedWorld();
        other.win();
        other.core.change(new MembershipChange.Command(MembershipChange.Kind.REMOVE, "n4", ""), ends::add);
        other.lead(100, _ -> fit());
        assertThat(other.proposed).containsExactly(Barrier.PLAIN);
    }
}
