package io.kestrel.consensus.history;

import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.VOUCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HistoryViewTest {
    private static final UUID OLD = new UUID(0, 1);
    private static final UUID NEW = new UUID(0, 2);
    private static final Voters THREE = Voters.of(List.of("n1", "n2", "n3"));
    private static final ChainHead HEAD = new ChainHead(5, new ChainHash(1, 2), 1000);
    private static final Lineage LINEAGE = new Lineage(NEW, OLD, new LogPoint(10, 2), Set.of(1L, 2L), HEAD);

    @Test
    void theMostCompleteLogBeginsTheNewHistoryOnceAMajorityIsWilling() {
        HistoryStatus survivor = inOld(1, VOUCHED, 10, false);
        HistoryStatus accepting = inOld(2, LOST_DATA, 0, true);

        assertThat(changeOf(survivor, accepting)).contains(new HistoryChange(LINEAGE, true));
        assertThat(changeOf(accepting, survivor)).as("it holds less").isEmpty();
        assertThat(changeOf(survivor, accepting, inOld(3, UNCONFIRMED, 11, false)))
                .as("n3 holds more")
                .isEmpty();
        assertThat(changeOf(inOld(1, UNCONFIRMED, 10, false), accepting))
                .as("no majority")
                .isEmpty();
        assertThat(changeOf(survivor, inOld(2, VOUCHED, 3, false)))
                .as("nobody accepts a loss")
                .isEmpty();
        assertThat(changeOf(survivor, inOld(4, LOST_DATA, 0, true)))
                .as("n4 is no voter")
                .isEmpty();
    }

    @Test
    void onlyProcessesOlderThanTheNewHistoryCountInItAtOnce() {
        HistoryStatus first = inNew(1, VOUCHED);

        assertThat(changeOf(inOld(2, LOST_DATA, 0, true), first)).contains(new HistoryChange(LINEAGE, true));
        assertThat(changeOf(inOld(3, LOST_DATA, 0, true), first)).contains(new HistoryChange(LINEAGE, false));
        assertThat(changeOf(inOld(3, UNCONFIRMED, 10, false), first)).contains(new HistoryChange(LINEAGE, false));
    }

    @ParameterizedTest
    @EnumSource(names = {"SEALED", "VOUCHED", "CONFIRMED"})
    void trustFromTheOldHistoryIsWorthNothingInTheNew(Standing standing) {
        assertThat(changeOf(inOld(3, standing, 10, false), inNew(1, CONFIRMED)))
                .contains(new HistoryChange(LINEAGE, false));
    }

    @Test
    void aNodeThatItsOwnLogDoesNotNameStillKeepsAShorterOneFromBeginning() {
        HistoryStatus refilling = inOld(1, LOST_DATA, 4, true);
        Voters alone = Voters.of(List.of("n1"));
        var led = new HistoryStatus("n3", OLD, null, new Incarnation(3, LOST_DATA), LogPoint.START, false, true, false);

        for (HistoryStatus peer : List.of(inOld(2, VOUCHED, 10, false), led))
            assertThat(new HistoryView(refilling, HEAD, alone, List.of(peer), List.of()).change(() -> NEW))
                    .isEmpty();
    }

    @Test
    void aLogAheadOfTheBaseIsGivenUpOnlyOnAVotersWordThatTheNewHistoryCommits() {
        HistoryStatus ahead = inOld(3, CONFIRMED, 11, false);

        assertThat(changeOf(ahead, inNew(1, CONFIRMED))).isEmpty();
        assertThat(view(ahead, inNew(1, CONFIRMED)).givenUpBy()).contains(LINEAGE);
        assertThat(view(ahead, inNew(1, VOUCHED)).givenUpBy()).isEmpty();
        assertThat(view(ahead, inNew(4, CONFIRMED)).givenUpBy()).isEmpty();
        assertThat(new HistoryView(ahead, HEAD, THREE, List.of(), List.of(inNew(1, CONFIRMED))).givenUpBy())
                .isEmpty();
    }

    @Test
    void laterBatchesAreNotGivenUpToALaterTermByAVoterThatDidNotAgree() {
        var later = new ChainHead(6, new ChainHash(3, 4), 900);
        var returning =
                new HistoryView(inOld(3, UNCONFIRMED, 9, false), later, THREE, List.of(inNew(1, CONFIRMED)), List.of());
        var willing =
                new HistoryView(inOld(2, VOUCHED, 9, false), later, THREE, List.of(inNew(1, CONFIRMED)), List.of());

        assertThat(returning.change(() -> NEW)).isEmpty();
        assertThat(returning.givenUpBy()).contains(LINEAGE);
        assertThat(willing.change(() -> NEW)).contains(new HistoryChange(LINEAGE, true));
        assertThat(willing.givenUpBy()).isEmpty();
    }

    @Test
    void aShorterForkIsNotGivenUpEither() {
        var fork = new ChainHead(HEAD.position(), new ChainHash(3, 4), 900);
        HistoryStatus own = inOld(3, UNCONFIRMED, 9, false);
        List<HistoryStatus> answers = List.of(inNew(1, CONFIRMED));
        var unanswered = new HistoryView(own, fork, THREE, answers, List.of());
        var returning = new HistoryView(own, fork, THREE, answers, List.of(), Map.of(NEW, false));

        assertThat(unanswered.change(() -> NEW)).isEmpty();
        assertThat(unanswered.toCompareWith()).isEqualTo(answers);
        assertThat(returning.change(() -> NEW)).isEmpty();
        assertThat(returning.givenUpBy()).contains(LINEAGE);
    }

    @Test
    void aLogThatMayOnlyLagWaitsForAnAnswerOrAnOperator() {
        var earlier = new ChainHead(4, new ChainHash(3, 4), 900);
        HistoryStatus own = inOld(3, UNCONFIRMED, 9, false);
        List<HistoryStatus> answers = List.of(inNew(1, CONFIRMED), inNew(2, CONFIRMED));
        var unanswered = new HistoryView(own, earlier, THREE, answers, List.of());

        assertThat(unanswered.givenUpBy()).isEmpty();
        assertThat(unanswered.foreignAmong(THREE.all(), 3)).isEmpty();
        assertThat(new HistoryView(own, earlier, THREE, answers, List.of(), Map.of(NEW, true)).change(() -> NEW))
                .isPresent();

        HistoryStatus told = inOld(3, UNCONFIRMED, 9, true);
        var refilling =
                new HistoryStatus("n2", NEW, LINEAGE, new Incarnation(2, VOUCHED), LogPoint.START, false, false, false);
        assertThat(new HistoryView(told, earlier, THREE, answers, List.of()).change(() -> NEW))
                .as("those may yet answer")
                .isEmpty();
        assertThat(new HistoryView(told, earlier, THREE, List.of(refilling), List.of()).change(() -> NEW))
                .isPresent();
    }

    @Test
    void theFirstInANewHistoryIsNotStoppedByThoseThatHaveYetToFollow() {
        var view = view(inNew(1, VOUCHED), inOld(2, LOST_DATA, 0, true), inOld(3, LOST_DATA, 0, false));

        assertThat(view.foreignAmong(THREE.all(), 3)).isEmpty();
    }

    @Test
    void aStatusSurvivesTheWire() {
        for (HistoryStatus status : List.of(inNew(1, VOUCHED), inOld(2, LOST_DATA, 0, true)))
            assertThat(HistoryStatus.parse(status.toBytes())).isEqualTo(status);
    }

    private static Optional<HistoryChange> changeOf(HistoryStatus own, HistoryStatus... peers) {
        return view(own, peers).change(() -> NEW);
    }

    private static HistoryView view(HistoryStatus own, HistoryStatus... peers) {
        return new HistoryView(own, HEAD, THREE, List.of(peers), List.of());
    }

    private static HistoryStatus inOld(int node, Standing standing, long lastIndex, boolean acceptsLoss) {
        var last = new LogPoint(lastIndex, lastIndex == 0 ? 0 : 2);
        return new HistoryStatus(
                "n" + node, OLD, null, new Incarnation(node, standing), last, acceptsLoss, false, lastIndex > 0);
    }

    private static HistoryStatus inNew(int node, Standing standing) {
        return new HistoryStatus(
                "n" + node, NEW, LINEAGE, new Incarnation(100 + node, standing), LINEAGE.base(), false, false, true);
    }
}
