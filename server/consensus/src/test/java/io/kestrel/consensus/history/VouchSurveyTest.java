package io.kestrel.consensus.history;

import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static io.kestrel.model.Vouch.Word.ACCEPT_LOSS;
import static io.kestrel.model.Vouch.Word.DISK_IS_CURRENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.history.VouchSurvey.Verdict;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Vouch.Word;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VouchSurveyTest {
    private static final UUID OLD = new UUID(0, 1);
    private static final UUID NEW = new UUID(0, 2);

    @Test
    void theMostCompleteLogIsTheBaseOnceAMajorityIsWilling() {
        Node survivor = new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT);
        Node accepting = new Node(2, LOST_DATA, 0, ACCEPT_LOSS);

        HistoryChange change = begin(accepting, survivor).changeOfTheBase(NEW);
        assertThat(change.lineage().base()).isEqualTo(new LogPoint(10, 2));
        assertThat(change.lineage().willingBoots()).containsOnly(1L, 2L);
        assertThat(change.lineage().fork().cause()).isEqualTo(Cause.ACCEPTED_LOSS);
        assertThat(change.trusted()).isTrue();

        Verdict.Begin withMore = begin(survivor, accepting, new Node(3, UNCONFIRMED, 11, null));
        assertThat(withMore.base().id()).isEqualTo("n3");
        assertThat(withMore.changeOfTheBase(NEW).trusted())
                .as("nobody vouched for it")
                .isFalse();
        assertThat(withMore.pledgers()).extracting(VouchStatus::id).containsExactly("n3", "n1", "n2");
    }

    @Test
    void readersShareOnlyWhatAMajorityHoldsAndNoLeaderCanHaveLacked() {
        Node base = new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT);
        Node behind = new Node(2, UNCONFIRMED, 8, DISK_IS_CURRENT);

        assertThat(begin(base, behind).changeOfTheBase(NEW).lineage().fork().sharedThrough())
                .isEqualTo(8);
        base.term = 3;
        assertThat(begin(base, behind).changeOfTheBase(NEW).lineage().fork().sharedThrough())
                .isEqualTo(7);
        base.term = 4;
        assertThat(begin(base, behind).changeOfTheBase(NEW).lineage().fork().sharedThrough())
                .isZero();
    }

    /** n3 is being replaced by n4. */
    @Test
    void duringAJointChangeEachGroupMustAgreeAndHoldWhatReadersShare() {
        var joint = new Voters(List.of("n1", "n2", "n4"), List.of("n1", "n2", "n3"));
        Node base = new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT).with(n -> n.voters = joint);
        Node leaving = new Node(3, UNCONFIRMED, 8, DISK_IS_CURRENT);
        Node joining = new Node(4, UNCONFIRMED, 10, DISK_IS_CURRENT).with(n -> n.voters = joint);

        assertThat(verdict(base, leaving)).isInstanceOf(Verdict.NotYet.class);
        assertThat(verdict(base, joining)).isInstanceOf(Verdict.NotYet.class);
        Verdict.Begin both = begin(leaving, base, joining);
        assertThat(both.pledgers()).extracting(VouchStatus::id).containsExactly("n1", "n3", "n4");
        assertThat(both.changeOfTheBase(NEW).lineage().fork().sharedThrough()).isEqualTo(8);
    }

    @Test
    void nothingBeginsWithoutAMajorityOfVotersOrWithoutAWord() {
        Node survivor = new Node(1, SEALED, 10, null);
        Node accepting = new Node(2, LOST_DATA, 0, ACCEPT_LOSS);

        assertThat(List.of(
                        verdict(new Node(1, UNCONFIRMED, 10, null), accepting),
                        verdict(survivor, new Node(2, SEALED, 3, null)),
                        verdict(survivor, new Node(4, LOST_DATA, 0, ACCEPT_LOSS)),
                        verdict(survivor, new Node(2, LOST_DATA, 0, DISK_IS_CURRENT)),
                        verdict(
                                survivor.with(n ->
                                        n.voters = new Voters(List.of("n1", "n2", "n3"), List.of("n1", "n4", "n5"))),
                                accepting)))
                .hasOnlyElementsOfType(Verdict.NotYet.class);
    }

    @Test
    void aShortLogThatNamesItsNodeAloneBeginsNothingBesideALongerLogOrALeader() {
        Node refilling = new Node(1, LOST_DATA, 4, ACCEPT_LOSS).with(n -> n.voters = Voters.of(List.of("n1")));

        assertThat(verdict(refilling, new Node(2, UNCONFIRMED, 10, null))).isInstanceOf(Verdict.NotYet.class);
        assertThat(verdict(refilling, new Node(3, LOST_DATA, 0, null).with(n -> n.hasLeader = true)))
                .isInstanceOf(Verdict.NotYet.class);
    }

    @Test
    void aPlainVouchIsRefusedIfAnyRunningVotersSealOrTheArchiveShowsALoss() {
        Node first = new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT);
        Node second = new Node(2, UNCONFIRMED, 10, DISK_IS_CURRENT);
        assertThat(begin(first, second).cause()).isEqualTo(Cause.VOUCH);

        for (Consumer<Node> proof : List.<Consumer<Node>>of(n -> n.floor = 11, n -> n.lackedInArchive = head(11))) {
            Node witness = new Node(3, UNCONFIRMED, 5, null).with(proof);
            assertThat(verdict(first, second, witness)).isInstanceOf(Verdict.Refused.class);
            assertThat(begin(first, new Node(2, UNCONFIRMED, 10, ACCEPT_LOSS), witness)
                            .cause())
                    .isEqualTo(Cause.ACCEPTED_LOSS);
        }
        Node laggard =
                new Node(3, UNCONFIRMED, 5, null).with(n -> n.floor = 10).with(n -> n.lackedInArchive = head(10));
        assertThat(begin(first, second, laggard).cause()).isEqualTo(Cause.VOUCH);
        assertThat(verdict(first.with(n -> n.lackedInArchive = head(7)), second))
                .as("it has forked from the archive")
                .isInstanceOf(Verdict.Refused.class);
    }

    @Test
    void aWordCountsOnlyOnceTheSealHasBeenReadAndAnExpiredSealNeverDoes() {
        Node first = new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT);

        assertThat(verdict(first, new Node(2, UNCONFIRMED, 9, DISK_IS_CURRENT).with(n -> n.hasReadItsSeal = false)))
                .isInstanceOf(Verdict.Starting.class);
        first.starts = Map.of("n2", new LogPoint(8, 2));
        assertThat(verdict(first, new Node(2, SEALED, 5, DISK_IS_CURRENT))).isInstanceOf(Verdict.NotYet.class);
    }

    @Test
    void aLeaderThatCanCommitNeedsNoVouchAndOneThatCannotIsTheBase() {
        Node leader = new Node(2, CONFIRMED, 10, null).with(n -> n.hasLeader = n.leads = true);

        assertThat(verdict(leader, new Node(1, SEALED, 10, DISK_IS_CURRENT))).isInstanceOf(Verdict.Needless.class);
        assertThat(begin(leader, new Node(1, UNCONFIRMED, 10, DISK_IS_CURRENT))
                        .changeOfTheBase(NEW)
                        .leads())
                .isTrue();
    }

    @Test
    void aStatusSurvivesTheWire() {
        for (Node node : List.of(
                new Node(1, SEALED, 3, null),
                new Node(2, LOST_DATA, 0, ACCEPT_LOSS).with(n -> n.lackedInArchive = head(4))))
            assertThat(VouchStatus.parse(node.status().toBytes())).isEqualTo(node.status());
    }

    private static Verdict.Begin begin(Node... nodes) {
        return (Verdict.Begin) verdict(nodes);
    }

    private static Verdict verdict(Node... nodes) {
        return new VouchSurvey(Stream.of(nodes).map(Node::status).toList(), Quorum.LARGEST_MINORITY).verdict();
    }

    private static ChainHead head(long position) {
        return new ChainHead(position, new ChainHash(position, 1), position);
    }

    private static final class Node {
        final int number;
        final Standing standing;
        final long last;
        final @Nullable Word word;
        Voters voters = Voters.of(List.of("n1", "n2", "n3"));
        Map<String, LogPoint> starts = Map.of();
        long floor;
        long term = 2;
        boolean hasLeader;
        boolean leads;
        boolean hasReadItsSeal = true;

        @Nullable
        ChainHead lackedInArchive;

        Node(int number, Standing standing, long last, @Nullable Word word) {
            this.number = number;
            this.standing = standing;
            this.last = last;
            this.word = word;
        }

        Node with(Consumer<Node> change) {
            change.accept(this);
            return this;
        }

        VouchStatus status() {
            var incarnation = new Incarnation(number, standing, point(standing.trusted() ? last : 0), point(floor));
            return new VouchStatus(
                    new HistoryStatus(
                            "n" + number,
                            OLD,
                            null,
                            incarnation,
                            last == 0 ? LogPoint.START : new LogPoint(last, term),
                            false,
                            hasLeader,
                            last > 0),
                    leads,
                    head(last),
                    0,
                    Math.max(0, last - 3),
                    voters,
                    new SealEvidence(false, starts, LogPoint.START),
                    word,
                    hasReadItsSeal,
                    standing == LOST_DATA ? "It has lost data." : null,
                    lackedInArchive);
        }

        private static LogPoint point(long index) {
            return index == 0 ? LogPoint.START : new LogPoint(index, 2);
        }
    }
}
