package io.kestrel.consensus.folder;

import static io.kestrel.model.Ancestor.Followers.EVERYONE;
import static io.kestrel.model.Ancestor.Followers.NOBODY;
import static io.kestrel.model.Ancestor.Followers.READERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.Cursors;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LineageTest {
    @Test
    void anAncestorSharesOnlyWhatGotAcrossEveryLaterForkAndAdmitsWhomAllOfThemAdmit() {
        Lineage lineage = chain(
                vouch(0, 10), loss(1, 30, false), vouch(2, 40), Fork.restoring(id(3), head(35), true), vouch(4, 50));

        assertThat(lineage.ancestors())
                .extracting(
                        Ancestor::history,
                        each -> each.fork().position().value(),
                        each -> each.sharedThrough().value(),
                        Ancestor::followers,
                        Ancestor::sameCluster)
                .containsExactly(
                        tuple(id(4), 50L, 50L, EVERYONE, true),
                        tuple(id(3), 35L, 35L, READERS, true),
                        tuple(id(2), 40L, 35L, READERS, true),
                        tuple(id(1), 30L, 28L, NOBODY, true),
                        tuple(id(0), 10L, 10L, NOBODY, true));
        assertThat(Lineage.parse(lineage.toBytes())).isEqualTo(lineage);
    }

    /** As after a restore from the archive of a node that had lost its lineage. Where the parent's own cursors began is unknown. */
    @Test
    void nothingIsSharedWithAnAncestorWhoseOwnParentIsUnknown() {
        UUID forked = Lineage.newChildOf(id(0), null, head(1));
        UUID restored = Lineage.newChildOf(forked, null, head(3));
        Lineage lineage = Lineage.of(restored, Fork.restoring(forked, head(3), true), null, Set.of());

        var cursors = Cursors.of(restored, lineage.ancestors());

        assertThat(cursors.find(2)).as("a position that the first fork lost").isEmpty();
        assertThat(cursors.find(cursors.cursorOf(Position.of(2)))).contains(Position.of(2));
    }

    @Test
    void nobodyFollowsARehearsalEvenAfterItWasVouchedFor() {
        Ancestor original = chain(Fork.restoring(id(0), head(10), false), vouch(1, 20))
                .ancestors()
                .getLast();

        assertThat(original.allowsReader(Position.START)).isFalse();
        assertThat(original.allowsAppender(Position.START, List.of(original))).isFalse();
        assertThat(original.sameCluster()).isFalse();
    }

    @Test
    void afterAnAcceptedLossReadersCarryOnOnlyFromWhatIsKnownToHaveCommitted() {
        Ancestor parent = chain(loss(0, 30, true)).ancestors().getFirst();

        assertThat(parent.allowsReader(Position.of(28))).isTrue();
        assertThat(parent.allowsReader(Position.of(29))).isFalse();
        assertThat(parent.allowsAppender(Position.START, List.of(parent))).isFalse();
    }

    @Test
    void anArchiveCarriesOnOnlyAcrossPlainVouchesThatKeptItsEnd() {
        var closedKeyAfter = new ChainHead(10, new ChainHash(7, 7), 11);

        assertThat(chain(vouch(0, 10), vouch(1, 20)).carriesOn(id(0), head(10))).isTrue();
        assertThat(chain(vouch(0, 10), vouch(1, 20)).carriesOn(id(0), closedKeyAfter))
                .isFalse();
        assertThat(chain(vouch(0, 10), loss(1, 20, true)).carriesOn(id(0), head(5)))
                .isFalse();
    }

    @Test
    void whatEarlierReleasesStoredIsAnAcceptedLossThatNobodyFollows() {
        Encoder first = new Encoder()
                .uuid(id(1))
                .uuid(id(0))
                .number(12)
                .number(3)
                .number(1)
                .number(77);
        Lineage withoutHead = Lineage.parse(first.toBytes());
        Lineage withHead = Lineage.parse(Fork.writeHead(head(9), first).toBytes());

        assertThat(withHead.fork().head()).isEqualTo(head(9));
        for (Lineage lineage : List.of(withoutHead, withHead)) {
            assertThat(lineage.base()).isEqualTo(new LogPoint(12, 3));
            assertThat(lineage.willingBoots()).containsExactly(77L);
            assertThat(lineage.ancestors()).extracting(Ancestor::followers).containsExactly(NOBODY);
            Lineage child = Lineage.of(id(2), vouch(1, 20), lineage, Set.of());
            assertThat(Lineage.parse(lineage.toBytes())).isEqualTo(lineage);
            assertThat(Lineage.parse(child.toBytes())).isEqualTo(child);
        }
    }

    private static Lineage chain(Fork... oldestFirst) {
        return new Lineage(id(oldestFirst.length), List.of(oldestFirst).reversed(), Set.of(1L));
    }

    private static Fork vouch(int parent, long position) {
        return Fork.at(id(parent), Cause.VOUCH, false, new LogPoint(position, 2), head(position), position);
    }

    private static Fork loss(int parent, long position, boolean dead) {
        return Fork.at(id(parent), Cause.ACCEPTED_LOSS, dead, new LogPoint(position, 2), head(position), position - 2);
    }

    private static ChainHead head(long position) {
        return new ChainHead(position, new ChainHash(position, 1), position);
    }

    private static UUID id(int number) {
        return new UUID(0, number);
    }
}
