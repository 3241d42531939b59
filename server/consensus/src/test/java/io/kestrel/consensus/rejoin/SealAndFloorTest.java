package io.kestrel.consensus.rejoin;

import static io.kestrel.consensus.rejoin.Standing.CATCHING_UP;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.VOUCHED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rules 6 to 9, one clause at a time. The model shows what is lost without each. */
class SealAndFloorTest {
    private static final Voters THREE = Voters.of(List.of("a", "b", "c"));
    private static final long TERM = 7;
    private static final long LATER = 1_000_000_000;
    private static final LogPoint SEALED_AT = new LogPoint(10, 3);
    private static final LogPoint AFTERWARDS = new LogPoint(11, 3);
    private static final Incarnation SEALED_B = new Incarnation(2, SEALED, SEALED_AT, LogPoint.START);

    private static Rejoin<String> a(Standing standing) {
        var rejoin = new Rejoin<String>("a", new Incarnation(1, standing), Quorum.LARGEST_MINORITY);
        rejoin.onStart(0);
        return rejoin;
    }

    @Test
    void aSealedVoteCountsOnlyOnTheRoster() {
        Rejoin<String> a = a(CONFIRMED);
        a.beginCampaign(TERM, AFTERWARDS, THREE);
        assertThat(a.onVote(TERM, "b", SEALED_B, "b", THREE, 0)).isEmpty();

        a.onPeerHeard("b", SEALED_B);
        a.beginCampaign(TERM + 1, AFTERWARDS, THREE);
        assertThat(a.onVote(TERM + 1, "b", SEALED_B, "b", THREE, 0)).containsExactly("b");
    }

    @Test
    void aSealedAcknowledgementOffTheRosterIsHeld() {
        Rejoin<String> a = a(CONFIRMED);
        a.beginCampaign(TERM, AFTERWARDS, THREE);
        var entry = new LogPoint(12, TERM);
        a.onFlushed(entry, THREE);

        assertThat(a.onAck(TERM, "b", SEALED_B, entry, "b", THREE, 0)).isEmpty();
    }

    @Test
    void onlyALaterUnsealedStartExpiresASeal() {
        Rejoin<String> a = a(CONFIRMED);
        a.onUnsealedStart("b", new UnsealedStart(SEALED_AT, Set.of(9L)));
        a.onUnsealedStart("c", new UnsealedStart(AFTERWARDS, Set.of(9L)));
        assertThat(a.judge("b", SEALED_B)).isEqualTo(SEALED);

        a.onUnsealedStart("b", new UnsealedStart(AFTERWARDS, Set.of(9L)));
        assertThat(a.judge("b", SEALED_B)).isEqualTo(UNCONFIRMED);
    }

    @Test
    void aProcessThatFindsItsOwnSealExpiredGivesItUp() {
        Rejoin<String> running = a(UNCONFIRMED);
        running.onSealMatched(SEALED_AT);
        assertThat(running.standing()).isEqualTo(SEALED);
        running.onUnsealedStart("a", new UnsealedStart(AFTERWARDS, Set.of(9L)));
        assertThat(running.standing()).isEqualTo(UNCONFIRMED);

        Rejoin<String> starting = a(UNCONFIRMED);
        starting.onUnsealedStart("a", new UnsealedStart(AFTERWARDS, Set.of(9L)));
        starting.onSealMatched(SEALED_AT);
        assertThat(starting.standing()).isEqualTo(UNCONFIRMED);
    }

    @Test
    void aBarrierNamesEveryStartThatHadNoValidSeal() {
        Rejoin<String> a = a(CONFIRMED);
        a.onUnsealedStart("expired", new UnsealedStart(AFTERWARDS, Set.of(9L)));

        Barrier barrier = a.barrierFor(Map.of(
                "b", SEALED_B,
                "expired", new Incarnation(3, SEALED, SEALED_AT, LogPoint.START),
                "named", new Incarnation(4, CATCHING_UP),
                "rebooted", new Incarnation(5, UNCONFIRMED),
                "vouched", new Incarnation(6, VOUCHED),
                "wiped", new Incarnation(7, LOST_DATA)));

        assertThat(barrier.unsealed()).containsExactly("expired", "rebooted", "vouched", "wiped");
        assertThat(Barrier.parse(barrier.toBytes())).isEqualTo(barrier);
    }

    @Test
    void aFloorBindsItsVotesForOthersAndForItself() {
        Rejoin<String> a = a(CATCHING_UP);
        a.raiseFloor(AFTERWARDS);
        a.raiseFloor(SEALED_AT);

        assertThat(a.mayGrant(TERM, SEALED_AT)).isFalse();
        assertThat(a.beginCampaign(TERM, SEALED_AT, THREE)).isFalse();
        assertThat(a.mayGrant(TERM, AFTERWARDS)).isTrue();
        assertThat(a.beginCampaign(TERM + 1, AFTERWARDS, THREE)).isTrue();
    }

    @Test
    void aFloorIsAskedOnlyForWhatAMajorityHoldsAndThenStandsInForACopy() {
        Rejoin<String> a = a(UNCONFIRMED);
        var b = new Incarnation(2, UNCONFIRMED);
        var c = new Incarnation(3, UNCONFIRMED);
        a.onPeerHeard("b", b);
        a.onPeerHeard("c", c);
        a.beginCampaign(TERM, AFTERWARDS, THREE);
        var first = new LogPoint(12, TERM);
        a.onAck(TERM, "b", b, first, "first", THREE, 0);
        a.onAck(TERM, "b", b, new LogPoint(13, TERM), "second", THREE, 0);
        assertThat(a.floorToAsk(TERM, THREE, LATER)).isNull();

        a.onFlushed(first, THREE);

        assertThat(a.floorToAsk(TERM, THREE, 0))
                .as("before a laggard could have answered")
                .isNull();
        assertThat(a.floorToAsk(TERM, THREE, LATER)).isEqualTo(new Campaign.FloorRequest(first, List.of("c")));
        assertThat(a.onFloor("c", new Incarnation(99, UNCONFIRMED), first, THREE))
                .as("from a process that is not on the roster")
                .isEmpty();
        assertThat(a.onFloor("c", c, first, THREE)).containsExactly("first");
    }
}
