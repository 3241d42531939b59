package io.kestrel.consensus.history;

import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.VOUCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor.Cause;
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
    private static final Lineage LINEAGE = lineageBy(Cause.ACCEPTED_LOSS);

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
    void anOperatorsWordLetsOnlyAStaleEndGoAndOnlyForAHistoryThatDoesNotCommit() {
        Lineage next = lineageBy(Cause.VOUCH);
        Map<UUID, Boolean> lacking = Map.of(NEW, false);
        HistoryStatus stale = inOld(3, UNCONFIRMED, 9, false);
        HistoryView needed = view(stale, in(next, 1, SEALED)).knowing(lacking);
        HistoryView spare = view(stale, in(next, 1, CONFIRMED)).knowing(lacking);
        HistoryView ahead = view(inOld(3, UNCONFIRMED, 11, false), in(next, 1, SEALED));

        assertThat(needed.change(null)).isEmpty();
        assertThat(needed.withWord(true).change(null)).contains(new HistoryChange(next, false));
        assertThat(spare.withWord(true).givenUpBy()).contains(next);
        assertThat(ahead.withWord(true).change(null)).isEmpty();
        assertThat(ahead.shutOutBy()).contains(next);
        assertThat(ahead.wouldEnterOnAWord(next)).isFalse();
    }

    @Test
    void aVoterThatWasAwayForTwoVouchesFollowsIfItIsWithinTheFirstForkPoint() {
        var fork = Fork.at(NEW, Cause.VOUCH, false, new LogPoint(20, 3), HEAD, 0);
        Lineage newest = Lineage.of(new UUID(0, 3), fork, lineageBy(Cause.VOUCH), Set.of());
        HistoryStatus peer = in(newest, 1, CONFIRMED);

        assertThat(changeOf(inOld(3, UNCONFIRMED, 10, false), peer)).contains(new HistoryChange(newest, false));
        assertThat(view(inOld(3, UNCONFIRMED, 11, false), peer).givenUpBy()).contains(newest);
    }

    @Test
    void anEndThatAPlainVouchLeftOutIsGivenUpOnlyIfNoEventOfItWasSeenToCommit() {
        var beyond = new ChainHead(6, new ChainHash(3, 4), 1001);
        HistoryStatus own = inOld(3, CONFIRMED, 11, false);
        var vouched = new HistoryView(own, beyond, THREE, List.of(in(lineageBy(Cause.VOUCH), 1, CONFIRMED)), List.of());

        assertThat(vouched.isBarredByAVouch()).isTrue();
        assertThat(vouched.keepingOnly(new Seen(new LogPoint(10, 2), HEAD, HEAD))
                        .change(null))
                .isPresent();
        assertThat(vouched.keepingOnly(new Seen(new LogPoint(11, 2), beyond, beyond))
                        .givenUpBy())
                .as("it saw that commit")
                .isPresent();
        var withNoSeal = new Seen(new LogPoint(10, 2), HEAD, beyond);
        assertThat(vouched.keepingOnly(withNoSeal).change(null)).isPresent();
        var begun = new HistoryView(own, beyond, THREE, List.of(in(lineageBy(Cause.VOUCH), 1, UNCONFIRMED)), List.of());
        assertThat(begun.keepingOnly(withNoSeal).change(null))
                .as("that history has yet to commit")
                .isEmpty();
        var lost = new HistoryView(own, beyond, THREE, List.of(inNew(1, CONFIRMED)), List.of());
        assertThat(lost.keepingOnly(withNoSeal).change(null)).isPresent();
        assertThat(lost.keepingOnly(new Seen(new LogPoint(11, 2), beyond, beyond))
                        .givenUpBy())
                .as("after an accepted loss too, it stops for a commit that it saw")
                .isPresent();
    }

    @Test
    void noVoterFollowsARestore() {
        HistoryStatus peer = in(Lineage.of(NEW, Fork.restoring(OLD, HEAD, true), null, Set.of()), 1, CONFIRMED);

        assertThat(changeOf(inOld(3, LOST_DATA, 0, false), peer)).isEmpty();
    }

    @Test
    void aVoterWhoseSealProvesAPlainVouchWrongStopsThoughItsLogIsShort() {
        var knows = new Incarnation(3, UNCONFIRMED, LogPoint.START, new LogPoint(11, 2));
        var own = new HistoryStatus("n3", OLD, null, knows, new LogPoint(9, 2), false, false, true);

        assertThat(view(own, in(lineageBy(Cause.VOUCH), 1, CONFIRMED)).givenUpBy())
                .isPresent();
        assertThat(changeOf(own, inNew(1, CONFIRMED)))
                .as("the loss was accepted")
                .isPresent();
    }

    @Test
    void aVoterThatIsPledgedElsewhereFollowsOnlyAHistoryThatHasCommitted() {
        HistoryStatus own = inOld(2, UNCONFIRMED, 10, false);

        assertThat(view(own, inNew(1, VOUCHED)).change(new UUID(0, 9))).isEmpty();
        assertThat(view(own, inNew(1, VOUCHED)).change(NEW)).isPresent();
        assertThat(view(own, inNew(1, CONFIRMED)).change(new UUID(0, 9))).isPresent();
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

        assertThat(returning.change(null)).isEmpty();
        assertThat(returning.givenUpBy()).contains(LINEAGE);
        assertThat(willing.change(null)).contains(new HistoryChange(LINEAGE, true));
        assertThat(willing.givenUpBy()).isEmpty();
    }

    @Test
    void aShorterForkIsNotGivenUpEither() {
        var fork = new ChainHead(HEAD.position(), new ChainHash(3, 4), 900);
        HistoryStatus own = inOld(3, UNCONFIRMED, 9, false);
        List<HistoryStatus> answers = List.of(inNew(1, CONFIRMED));
        var unanswered = new HistoryView(own, fork, THREE, answers, List.of());
        var returning = new HistoryView(own, fork, THREE, answers, List.of()).knowing(Map.of(NEW, false));

        assertThat(unanswered.change(null)).isEmpty();
        assertThat(unanswered.toCompareWith()).isEqualTo(answers);
        assertThat(returning.change(null)).isEmpty();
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
        assertThat(new HistoryView(own, earlier, THREE, answers, List.of())
                        .knowing(Map.of(NEW, true))
                        .change(null))
                .isPresent();

        HistoryStatus told = inOld(3, UNCONFIRMED, 9, true);
        var refilling =
                new HistoryStatus("n2", NEW, LINEAGE, new Incarnation(2, VOUCHED), LogPoint.START, false, false, false);
        assertThat(new HistoryView(told, earlier, THREE, answers, List.of()).change(null))
                .as("those may yet answer")
                .isEmpty();
        assertThat(new HistoryView(told, earlier, THREE, List.of(refilling), List.of()).change(null))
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
        return view(own, peers).change(null);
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
        return in(LINEAGE, node, standing);
    }

    private static HistoryStatus in(Lineage lineage, int node, Standing standing) {
        return new HistoryStatus(
                "n" + node,
                lineage.history(),
                lineage,
                new Incarnation(100 + node, standing),
                lineage.base(),
                false,
                false,
                true);
    }

    private static Lineage lineageBy(Cause cause) {
        return Lineage.of(NEW, Fork.at(OLD, cause, false, new LogPoint(10, 2), HEAD, 0), null, Set.of(1L, 2L));
    }
}
