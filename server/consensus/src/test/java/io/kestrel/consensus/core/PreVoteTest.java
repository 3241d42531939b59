package io.kestrel.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PreVoteTest {
    private static final long TIMEOUT = 600_000_000;
    private static final Voters THREE = Voters.of(List.of("n1", "n2", "n3"));

    private static PeerStatus doubter(String id, long startedMillis, long lastIndex, Health health, Voters voters) {
        var profile = new PeerStatus.Profile(null, Map.of(), startedMillis, Quorum.LARGEST_MINORITY, SealEvidence.NONE);
        return new PeerStatus(
                id,
                new Incarnation(1, Standing.CONFIRMED),
                profile,
                1,
                new LogPoint(lastIndex, 1),
                voters,
                "",
                true,
                health);
    }

    /** How long the first of these waits before it stands, or -1 if it never does. */
    private static long waitOf(PeerStatus own, PeerStatus... peers) {
        PreVote preVote = new PreVote(
                Quorum.LARGEST_MINORITY, new Rejoin<>(own.id(), own.incarnation(), Quorum.LARGEST_MINORITY), TIMEOUT);
        Map<String, PeerStatus> byId = Stream.of(peers).collect(Collectors.toMap(PeerStatus::id, peer -> peer));
        long start = 77;
        return LongStream.iterate(0, wait -> wait < 10 * TIMEOUT, wait -> wait + TIMEOUT / 60)
                .filter(wait -> preVote.shouldStand(own, byId, "n3", start + wait))
                .findFirst()
                .orElse(-1);
    }

    @Test
    void ofTwoEqualLogsTheOlderProcessStandsFirst() {
        PeerStatus young = doubter("n1", 2_000, 1, Health.FIT, THREE);
        PeerStatus old = doubter("n2", 1_000, 1, Health.FIT, THREE);

        assertThat(waitOf(old, young)).isZero();
        assertThat(waitOf(young, old)).isEqualTo(TIMEOUT / 4);
    }

    @Test
    void anImpairedVoterLetsAFitOneGoFirstWhateverTheirLogs() {
        PeerStatus impaired = doubter("n1", 1, 9, Health.IMPAIRED, THREE);
        PeerStatus fit = doubter("n2", 2, 5, Health.FIT, THREE);
        PeerStatus behind = doubter("n3", 3, 4, Health.FIT, THREE);

        assertThat(waitOf(fit, impaired, behind)).isZero();
        assertThat(waitOf(impaired, fit, behind)).isEqualTo(TIMEOUT + TIMEOUT / 6);
        assertThat(waitOf(behind, impaired, fit)).isEqualTo(-1);
    }

    @Test
    void andGoesOnWaitingWhileThatOneStandsButNotIfItHasALeader() {
        PeerStatus impaired = doubter("n1", 1, 9, Health.IMPAIRED, THREE);
        PeerStatus fit = doubter("n2", 2, 5, Health.FIT, THREE);
        PeerStatus notYetAsked = doubter("n3", 3, 4, Health.FIT, THREE);
        var standing = new PeerStatus(
                "n2", fit.incarnation(), fit.profile(), 2, fit.lastEntry(), THREE, "", false, Health.FIT);
        var content = new PeerStatus(
                "n2", fit.incarnation(), fit.profile(), 1, fit.lastEntry(), THREE, "n1", false, Health.FIT);

        assertThat(waitOf(impaired, standing, notYetAsked)).isEqualTo(TIMEOUT + TIMEOUT / 6);
        assertThat(waitOf(impaired, content, notYetAsked)).isEqualTo(TIMEOUT / 6);
    }

    @Test
    void anImpairedVoterWaitsOnlyAMomentForOneThatCannotWin() {
        assertThat(waitOf(doubter("n1", 1, 9, Health.IMPAIRED, THREE), doubter("n2", 2, 5, Health.FIT, THREE)))
                .isEqualTo(TIMEOUT / 6);
    }

    @Test
    void aSuspectComesBetweenTheFitAndTheImpaired() {
        PeerStatus fit = doubter("n1", 3, 5, Health.FIT, THREE);
        PeerStatus suspect = doubter("n2", 2, 5, Health.SUSPECT, THREE);
        PeerStatus impaired = doubter("n3", 1, 5, Health.IMPAIRED, THREE);

        assertThat(waitOf(suspect, fit, impaired)).isEqualTo(TIMEOUT / 6 + TIMEOUT);
        assertThat(waitOf(impaired, fit, suspect)).isEqualTo(TIMEOUT / 6 + 2 * TIMEOUT);
    }

    @Test
    void aSoleVoterWaitsForNobody() {
        assertThat(waitOf(doubter("n1", 1, 5, Health.IMPAIRED, Voters.of(List.of("n1")))))
                .isZero();
    }

    @Test
    void aVoterThatPromisedMoreThanItHoldsDoesNotStand() {
        PeerStatus level = doubter("n1", 1, 5, Health.FIT, THREE);
        var promised = new Incarnation(1, Standing.CONFIRMED, LogPoint.START, new LogPoint(6, 1));
        var laggard =
                new PeerStatus("n1", promised, level.profile(), 1, level.lastEntry(), THREE, "", true, Health.FIT);

        assertThat(waitOf(laggard, doubter("n2", 2, 5, Health.FIT, THREE), doubter("n3", 3, 5, Health.FIT, THREE)))
                .isEqualTo(-1);
    }

    @Test
    void theWaitBeginsAgainWhenSupportIsLost() {
        PeerStatus own = doubter("n1", 2, 5, Health.FIT, THREE);
        Map<String, PeerStatus> better = Map.of("n2", doubter("n2", 1, 5, Health.FIT, THREE));
        var preVote = new PreVote(
                Quorum.LARGEST_MINORITY, new Rejoin<>("n1", own.incarnation(), Quorum.LARGEST_MINORITY), TIMEOUT);

        preVote.shouldStand(own, better, "n3", 0);
        preVote.shouldStand(own, Map.of(), "n3", 1);

        assertThat(preVote.shouldStand(own, better, "n3", TIMEOUT)).isFalse();
    }

    @Test
    void aStalledVoterNeitherStandsNorCounts() {
        PeerStatus stalled = doubter("n1", 1, 1, Health.STALLED, THREE);
        PeerStatus fit = doubter("n2", 2, 1, Health.FIT, THREE);

        assertThat(waitOf(stalled, fit, doubter("n3", 3, 1, Health.FIT, THREE))).isEqualTo(-1);
        assertThat(waitOf(fit, stalled)).isEqualTo(-1);
    }

    @Test
    void aRemovedVoterStandsOnlyWhileOthersStillCountIt() {
        Voters two = Voters.of(List.of("n2", "n3"));
        Voters joint = new Voters(two.current(), THREE.current());
        PeerStatus removed = doubter("n1", 1, 9, Health.FIT, two);

        assertThat(waitOf(removed, doubter("n2", 2, 8, Health.FIT, joint), doubter("n3", 3, 8, Health.FIT, joint)))
                .isPositive();
        assertThat(waitOf(removed, doubter("n2", 2, 9, Health.FIT, two), doubter("n3", 3, 9, Health.FIT, two)))
                .isEqualTo(-1);
    }

    @Test
    void norForANodeThatWasRemovedBeforeIt() {
        Voters alone = Voters.of(List.of("n2"));
        PeerStatus removed = doubter("n1", 1, 9, Health.FIT, alone);
        PeerStatus removedEarlier = doubter("n3", 3, 5, Health.FIT, Voters.of(List.of("n1", "n2")));

        assertThat(waitOf(removed, doubter("n2", 2, 9, Health.FIT, alone), removedEarlier))
                .isEqualTo(-1);
    }

    @Test
    void andNotForOneThatHasALeader() {
        Voters two = Voters.of(List.of("n2", "n3"));
        PeerStatus removed = doubter("n1", 1, 9, Health.FIT, two);
        var content = new PeerStatus(
                "n4", removed.incarnation(), removed.profile(), 1, LogPoint.START, THREE, "n2", false, Health.FIT);

        assertThat(waitOf(removed, doubter("n2", 2, 9, Health.FIT, two), doubter("n3", 3, 9, Health.FIT, two), content))
                .isEqualTo(-1);
    }

    @Test
    void aMomentIsLeftForVotersThatHaveNotAnsweredYet() {
        Voters five = Voters.of(List.of("n1", "n2", "n3", "n4", "n5"));

        assertThat(waitOf(
                        doubter("n1", 1, 1, Health.FIT, five),
                        doubter("n2", 2, 1, Health.FIT, five),
                        doubter("n3", 3, 1, Health.FIT, five)))
                .isEqualTo(TIMEOUT / 60);
    }

    @Test
    void ofTwoThatCannotHearEachOtherTheLowerIdStandsFirst() {
        Voters five = Voters.of(List.of("n1", "n2", "n3", "n4", "n5"));
        PeerStatus fourth = doubter("n4", 4, 1, Health.FIT, five);
        PeerStatus fifth = doubter("n5", 5, 1, Health.FIT, five);

        assertThat(waitOf(doubter("n1", 2, 1, Health.FIT, five), fourth, fifth)).isEqualTo(TIMEOUT / 60);
        assertThat(waitOf(doubter("n2", 1, 1, Health.FIT, five), fourth, fifth)).isEqualTo(TIMEOUT / 60 + TIMEOUT / 10);
    }
}
