package io.kestrel.consensus.rejoin;

import static io.kestrel.consensus.rejoin.Standing.CATCHING_UP;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.VOUCHED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rule 7 for processes that never stopped. Node a has boot id 1. */
class SupersededProcessTest {
    private static final LogPoint EARLY = new LogPoint(10, 3);
    private static final LogPoint LATE = new LogPoint(11, 3);
    private static final LogPoint LATEST = new LogPoint(12, 3);

    private final Rejoin<String> a = new Rejoin<>("a", new Incarnation(1, UNCONFIRMED), Quorum.LARGEST_MINORITY);

    @ParameterizedTest
    @EnumSource(names = {"VOUCHED", "CATCHING_UP", "CONFIRMED"})
    void onlyALaterStartOfAnotherProcessSupersedes(Standing standing) {
        a.onStored(start("b", 3), LATE);

        assertThat(a.judge("b", process(2, standing, EARLY))).isEqualTo(UNCONFIRMED);
        assertThat(a.judge("b", process(3, standing, EARLY))).isEqualTo(standing);
        assertThat(a.judge("b", process(2, standing, LATE))).isEqualTo(standing);
    }

    @Test
    void aSecondBarrierThatNamesItDoesNotUndoThatInWhateverOrderTheyAreRead() {
        a.onStored(start("b", 3), LATE);
        a.onStored(start("b", 2), LATEST);
        a.onStored(start("c", 2), LATEST);
        a.onStored(start("c", 3), LATE);

        for (String node : List.of("b", "c")) {
            assertThat(a.judge(node, process(2, CATCHING_UP, EARLY))).isEqualTo(UNCONFIRMED);
            assertThat(a.judge(node, process(2, CATCHING_UP, LATEST))).isEqualTo(CATCHING_UP);
        }
    }

    @Test
    void whatAnEarlierReleaseLeavesOutSupersedesNothing() {
        a.onStored(start("b", 3), LATE);
        a.onUnsealedStart("c", new UnsealedStart(LATE, null));

        assertThat(a.judge("b", process(2, CONFIRMED, LogPoint.START))).isEqualTo(CONFIRMED);
        assertThat(a.judge("c", process(2, CONFIRMED, EARLY))).isEqualTo(CONFIRMED);
    }

    @Test
    void itsBarrierTellsItSoAndDoesNotConfirmIt() {
        a.onStored(start("b", 3), LATE);

        Barrier barrier = a.barrierFor(Map.of("b", process(2, CONFIRMED, EARLY)));

        assertThat(barrier.unsealed()).containsExactly("b");
        assertThat(barrier.boots()).isEmpty();
    }

    @Test
    void aProcessThatLearnsItNeverCountsAgain() {
        a.onApplied(start("a", 1), EARLY);
        a.raiseTo(CONFIRMED);

        a.onStored(start("a", 2), LATE);
        a.raiseTo(VOUCHED, LATEST);

        assertThat(a.hasForfeited()).isTrue();
        assertThat(a.standing()).isEqualTo(UNCONFIRMED);
        assertThat(a.isDueConfirmation(99)).isFalse();
    }

    @Test
    void norIsOneConfirmedByABarrierFromBeforeItWasReplaced() {
        a.onStored(start("a", 2), LATE);

        a.onApplied(start("a", 1), EARLY);

        assertThat(a.hasForfeited()).isTrue();
    }

    @Test
    void aProcessThatEntersANewHistoryLateAnswersForNoLaterStart() {
        a.raiseTo(VOUCHED, EARLY);

        a.onToldOfOwnStart(LATE);

        assertThat(a.incarnation().trustedSince()).isEqualTo(EARLY);
    }

    private static Barrier start(String node, long boot) {
        return new Barrier(Set.of(boot), List.of(node), Map.of(), 0);
    }

    private static Incarnation process(long boot, Standing standing, LogPoint since) {
        return new Incarnation(boot, standing, since, LogPoint.START);
    }
}
