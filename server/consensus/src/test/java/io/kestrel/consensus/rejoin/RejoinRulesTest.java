package io.kestrel.consensus.rejoin;

import static io.kestrel.consensus.rejoin.Standing.CATCHING_UP;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.VOUCHED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each rule at its edges, for node a. Random runs seldom get there. */
class RejoinRulesTest {
    private static final long SECOND = 1_000_000_000;
    private static final Voters THREE = Voters.of(List.of("a", "b", "c"));
    private static final Voters FIVE = Voters.of(List.of("a", "b", "c", "d", "e"));
    private static final LogPoint TENTH = new LogPoint(10, 7);
    private static final Incarnation RESTARTED = new Incarnation(2, UNCONFIRMED);
    private static final Incarnation TRUSTED = new Incarnation(3, CONFIRMED);

    private static Rejoin<String> process(Standing standing) {
        var rejoin = new Rejoin<String>("a", new Incarnation(1, standing), Quorum.LARGEST_MINORITY);
        rejoin.onStart(1);
        rejoin.onPeerHeard("b", RESTARTED);
        return rejoin;
    }

    private static Rejoin<String> leader(Standing standing) {
        Rejoin<String> rejoin = process(standing);
        rejoin.beginCampaign(7, LogPoint.START, THREE);
        return rejoin;
    }

    @Test
    void aSoleVoterIsJudgedAsItVotesForItself() {
        Voters alone = Voters.of(List.of("a"));
        Rejoin<String> lost = process(LOST_DATA);
        Rejoin<String> restarted = process(UNCONFIRMED);

        assertThat(lost.beginCampaign(2, LogPoint.START, alone)).isFalse();
        assertThat(restarted.beginCampaign(2, LogPoint.START, alone)).isTrue();
        restarted.recall(new LogPoint(1, 1));
        assertThat(restarted.beginCampaign(3, LogPoint.START, alone)).isFalse();
        assertThat(process(LOST_DATA).beginCampaign(2, LogPoint.START, THREE)).isTrue();
    }

    @Test
    void andOnALogOfAnEarlierReleaseItMustBeTrustedByMoreThanASeal() {
        Voters alone = Voters.of(List.of("a"));
        var earlier = new Candidacy(Candidacy.Log.OF_AN_EARLIER_RELEASE, Set.of("a"));

        assertThat(stands(UNCONFIRMED, earlier, alone)).isFalse();
        assertThat(stands(Standing.SEALED, earlier, alone)).isFalse();
        assertThat(stands(Standing.CATCHING_UP, earlier, THREE)).isTrue();
        assertThat(stands(UNCONFIRMED, Candidacy.ORDINARY, alone)).isTrue();
    }

    @Test
    void asItMustToVoteForAnother() {
        var earlier = new Candidacy(Candidacy.Log.OF_AN_EARLIER_RELEASE, Set.of("a"));
        Rejoin<String> rebooted = process(UNCONFIRMED);
        Rejoin<String> sealed = process(Standing.SEALED);
        Rejoin<String> heard = process(Standing.CATCHING_UP);
        List.of(rebooted, sealed, heard).forEach(voter -> voter.setCandidacy(earlier));

        assertThat(rebooted.mayGrant(2, TENTH)).isFalse();
        assertThat(sealed.mayGrant(2, TENTH)).isFalse();
        assertThat(heard.mayGrant(2, TENTH)).isTrue();
    }

    @Test
    void noSealLetsALogWithNoOwnerStand() {
        var ownerless = new Candidacy(Candidacy.Log.OWNERLESS, Set.of("a"));

        assertThat(stands(Standing.SEALED, ownerless, Voters.of(List.of("a")))).isFalse();
        assertThat(stands(Standing.SEALED, ownerless, THREE)).isFalse();
    }

    @Test
    void norASmallClustersLogBesideALargerOnesCommandLine() {
        var larger = new Candidacy(Candidacy.Log.ADOPTED, Set.of("a", "b", "x"));

        assertThat(stands(Standing.SEALED, larger, Voters.of(List.of("a")))).isFalse();
        assertThat(stands(Standing.SEALED, larger, Voters.of(List.of("a", "b"))))
                .isFalse();
        assertThat(stands(Standing.SEALED, larger, THREE)).isTrue();
    }

    private static boolean stands(Standing standing, Candidacy candidacy, Voters voters) {
        Rejoin<String> rejoin = process(standing);
        rejoin.setCandidacy(candidacy);
        return rejoin.beginCampaign(2, LogPoint.START, voters);
    }

    @Test
    void aFloorRefusesEveryShorterLog() {
        Rejoin<String> laggard = process(UNCONFIRMED);
        laggard.raiseFloor(TENTH);

        assertThat(laggard.mayGrant(8, new LogPoint(9, 7))).isFalse();
        assertThat(laggard.mayGrant(8, TENTH)).isTrue();
    }

    @Test
    void aVoteLeavesOnceATerm() {
        Rejoin<String> voter = process(CONFIRMED);
        assertThat(voter.mayGrant(2, TENTH)).isTrue();
        assertThat(voter.mayGrant(2, TENTH)).isFalse();
    }

    @Test
    void aNodeThatWasTrustedIsNotForWhatItsNextProcessSays() {
        Rejoin<String> rejoin = leader(CONFIRMED);
        rejoin.onFlushed(TENTH, THREE);
        rejoin.onAck(7, "b", RESTARTED, TENTH, "restarted", THREE, 0);

        assertThat(rejoin.onAck(7, "b", TRUSTED, new LogPoint(9, 7), "late, from before", THREE, 0))
                .containsExactly("late, from before");
    }

    @Test
    void heldAcksAreReleasedTogetherInWhateverOrderTheyCame() {
        Rejoin<String> rejoin = leader(CONFIRMED);
        rejoin.onFlushed(TENTH, THREE);
        rejoin.onAck(7, "b", RESTARTED, TENTH, "tenth", THREE, 0);
        rejoin.onAck(7, "b", RESTARTED, new LogPoint(9, 7), "ninth", THREE, 0);

        assertThat(rejoin.onAck(7, "c", TRUSTED, TENTH, "c", THREE, 0)).containsExactly("tenth", "ninth", "c");
    }

    @Test
    void aSealBlessesNoDiskThatIsKnownToHaveLostData() {
        Rejoin<String> lost = process(LOST_DATA);
        lost.onSealMatched(TENTH);
        assertThat(lost.standing()).isEqualTo(LOST_DATA);
    }

    @Test
    void aLaggardAsksAgainIfALaterBarrierNamesItsStart() {
        var later = new LogPoint(11, 8);
        Rejoin<String> laggard = process(LOST_DATA);
        laggard.raiseTo(Standing.CATCHING_UP, TENTH);
        laggard.onToldOfOwnStart(TENTH);
        assertThat(laggard.awaitsOwnBarrier()).isFalse();

        laggard.onToldOfOwnStart(later);
        assertThat(laggard.awaitsOwnBarrier()).isTrue();

        laggard.raiseTo(Standing.CATCHING_UP, later);
        assertThat(laggard.awaitsOwnBarrier()).isFalse();
    }

    @Test
    void itIsToldOfThatOneUnlessItsNodeHasRunElsewhereInBetween() {
        Rejoin<String> peer = process(CONFIRMED);
        var start = new Barrier(Set.of(9L), List.of("b"), Map.of(), 0);
        peer.onApplied(start, TENTH);
        peer.onApplied(start, new LogPoint(11, 8));
        assertThat(peer.committedBarrierOf(9)).isEqualTo(new LogPoint(11, 8));

        peer.onApplied(new Barrier(Set.of(10L), List.of("b"), Map.of(), 0), new LogPoint(12, 8));
        peer.onApplied(start, new LogPoint(13, 9));

        assertThat(peer.committedBarrierOf(9)).isEqualTo(new LogPoint(11, 8));
    }

    @Test
    void aLaterUnsealedStartExpiresASealWhetherItIsStoredOrApplied() {
        var barrier = new Barrier(Set.of(9L), List.of("a"), Map.of(), 0);
        var later = new LogPoint(11, 7);
        List<Consumer<Rejoin<String>>> ways =
                List.of(rejoin -> rejoin.onStored(barrier, later), rejoin -> rejoin.onApplied(barrier, later));
        for (Consumer<Rejoin<String>> learn : ways) {
            Rejoin<String> sealed = process(UNCONFIRMED);
            sealed.onSealMatched(TENTH);
            assertThat(sealed.standing()).isEqualTo(SEALED);

            learn.accept(sealed);

            assertThat(sealed.standing()).isEqualTo(UNCONFIRMED);
            assertThat(sealed.unsealedStarts()).isEqualTo(Map.of("a", new UnsealedStart(later, Set.of(9L))));
        }
    }

    @Test
    void theFirstOwnBarrierConfirmsAndOnlyOnce() {
        Rejoin<String> rejoin = process(UNCONFIRMED);
        assertThat(rejoin.awaitsOwnBarrier()).isTrue();
        rejoin.onApplied(new Barrier(Set.of(1L), Map.of()), TENTH);
        rejoin.onApplied(new Barrier(Set.of(1L), Map.of()), new LogPoint(20, 7));

        assertThat(rejoin.awaitsOwnBarrier()).isFalse();
        assertThat(process(CATCHING_UP).awaitsOwnBarrier()).isFalse();
        assertThat(rejoin.isDueConfirmation(9)).isFalse();
        assertThat(rejoin.isDueConfirmation(10)).isTrue();
        rejoin.raiseTo(CONFIRMED);
        assertThat(rejoin.isDueConfirmation(10)).isFalse();
    }

    @Test
    void theLatestBarriersAreRememberedForPeersThatAsk() {
        Rejoin<String> rejoin = process(CONFIRMED);
        for (long boot = 100; boot <= 164; boot++)
            rejoin.onApplied(new Barrier(Set.of(boot), Map.of()), new LogPoint(boot, 7));

        assertThat(rejoin.committedBarrierOf(100)).isNull();
        assertThat(rejoin.committedBarrierOf(101)).isEqualTo(new LogPoint(101, 7));
    }

    @Test
    void repliesOfAnotherTermAreDroppedAndAcksOfOlderEntriesPass() {
        Rejoin<String> rejoin = leader(CONFIRMED);

        assertThat(rejoin.onAck(6, "c", TRUSTED, new LogPoint(10, 6), "c", THREE, 0))
                .isEmpty();
        assertThat(rejoin.onAck(7, "b", RESTARTED, new LogPoint(10, 6), "b", THREE, 0))
                .containsExactly("b");
    }

    @Test
    void aLeaderThatIsNotTrustedHoldsEvenTrustedAcksUntilItIs() {
        Rejoin<String> rejoin = leader(UNCONFIRMED);
        rejoin.onFlushed(TENTH, THREE);
        assertThat(rejoin.onAck(7, "c", TRUSTED, TENTH, "c", THREE, 0)).isEmpty();

        rejoin.raiseTo(VOUCHED);

        assertThat(rejoin.review(THREE)).containsExactly("c");
    }

    @Test
    void aTrustedAckReleasesThoseThatWaitedForIt() {
        Rejoin<String> rejoin = leader(CONFIRMED);
        rejoin.onFlushed(TENTH, THREE);
        rejoin.onAck(7, "b", RESTARTED, TENTH, "b", THREE, 0);

        assertThat(rejoin.onAck(7, "c", TRUSTED, TENTH, "c", THREE, 0)).containsExactly("b", "c");
    }

    @Test
    void aReplyThatIsHeldTooLongIsGivenUp() {
        Rejoin<String> rejoin = leader(CONFIRMED);
        rejoin.onAck(7, "b", RESTARTED, TENTH, "b", THREE, 5);

        assertThat(rejoin.expire(5)).isEmpty();
        assertThat(rejoin.expire(6)).containsExactly("b");
    }

    @Test
    void aFloorIsAskedOnlyOfThoseThatNeitherHoldTheEntryNorHavePromisedIt() {
        Rejoin<String> rejoin = process(CONFIRMED);
        rejoin.onPeerHeard("d", RESTARTED);
        rejoin.beginCampaign(7, LogPoint.START, FIVE);
        rejoin.onAck(7, "b", RESTARTED, TENTH, "b", FIVE, 0);
        rejoin.onAck(7, "c", new Incarnation(99, UNCONFIRMED), TENTH, "c, not on the roster", FIVE, 0);
        rejoin.onAck(7, "e", TRUSTED, TENTH, "e", FIVE, 0);
        assertThat(rejoin.floorToAsk(7, FIVE, SECOND)).isEqualTo(new Campaign.FloorRequest(TENTH, List.of("d")));

        rejoin.onFloor("d", RESTARTED, TENTH, FIVE);

        assertThat(rejoin.floorToAsk(7, FIVE, SECOND)).isEqualTo(new Campaign.FloorRequest(TENTH, List.of()));
    }

    @Test
    void aRollbackIsToleratedOnlyAmongThreeVotersOrMore() {
        assertThat(Quorum.LARGEST_MINORITY.toleranceAmong(3)).isOne();
        assertThat(Quorum.LARGEST_MINORITY.toleranceAmong(2)).isZero();
        assertThat(new Quorum(0).toleranceAmong(3)).isZero();
        assertThatThrownBy(() -> new Quorum(-1)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void duringAChangeBothGroupsAreAsked() {
        assertThat(new Voters(List.of("a", "d"), THREE.current()).all()).containsExactly("a", "b", "c", "d");
    }
}
