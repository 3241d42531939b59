package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CatchUpPromiseTest {
    private static final LogPoint FLOOR = new LogPoint(10, 3);
    private static final Incarnation CATCHING_UP = new Incarnation(1, Standing.CATCHING_UP);
    private static final Vote VOTE = new Vote(4, "n1", FLOOR);

    @ParameterizedTest
    @EnumSource
    void onlyAVoterThatIsCatchingUpHasOne(Standing standing) {
        assertThat(CatchUpPromise.of(new Incarnation(1, standing), VOTE, LogPoint.START) != null)
                .isEqualTo(standing == Standing.CATCHING_UP);
    }

    /** If Raft never started, no vote is known, and any disk would keep such a promise. */
    @Test
    void thereIsNoneWithoutAFloor() {
        assertThat(CatchUpPromise.of(CATCHING_UP, Vote.NONE, LogPoint.START)).isNull();
    }

    @ParameterizedTest(name = "a log that ends at entry {0} of term {1}: {2}")
    @CsvSource({"0, 0, true", "9, 2, true", "10, 3, true", "11, 3, false", "9, 4, false", "11, 2, false"})
    void theFloorMustCoverWhatTheLogHasLost(long index, long term, boolean covered) {
        var promise = Objects.requireNonNull(CatchUpPromise.of(CATCHING_UP, VOTE, new LogPoint(index, term)));

        assertThat(promise.isKeptBy(VOTE, LogPoint.START)).isEqualTo(covered);
    }

    @ParameterizedTest(name = "now it ends at entry {0} of term {1}: {2}")
    @CsvSource({"20, 4, true", "30, 5, true", "19, 4, false", "30, 3, false"})
    void aLogThatHadPassedTheFloorMustEndNoEarlier(long index, long term, boolean kept) {
        var promise = Objects.requireNonNull(CatchUpPromise.of(CATCHING_UP, VOTE, new LogPoint(20, 4)));

        assertThat(promise.isKeptBy(VOTE, new LogPoint(index, term))).isEqualTo(kept);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the same,                         4, n1, 10, 3, true",
        "a later vote and floor,           5, n2, 12, 5, true",
        "an earlier vote,                  3, n1, 10, 3, false",
        "another candidate,                4, n2, 10, 3, false",
        "a shorter floor,                  4, n1,  9, 3, false",
        "a floor of an earlier term,       4, n1, 11, 2, false",
        "a later vote with no floor,       5, n1,  0, 0, false"
    })
    void theDiskMustHaveForgottenNothing(
            String disk, long term, String candidate, long floorIndex, long floorTerm, boolean kept) {
        var promise = Objects.requireNonNull(CatchUpPromise.of(CATCHING_UP, VOTE, LogPoint.START));

        assertThat(promise.isKeptBy(new Vote(term, candidate, new LogPoint(floorIndex, floorTerm)), LogPoint.START))
                .as(disk)
                .isEqualTo(kept);
    }
}
