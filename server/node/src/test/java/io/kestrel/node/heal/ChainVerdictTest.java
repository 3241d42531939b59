package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ChainVerdictTest {
    private static final Fingerprint OURS = fingerprint(7, 2, 1);
    private static final Fingerprint THEIRS = fingerprint(7, 2, 2);

    @Test
    void aMajorityDecidesEitherWay() {
        assertThat(among(1, starting(OURS))).isEqualTo(ChainVerdict.AGREED);
        assertThat(among(3, starting(OURS), starting(OURS), serving(THEIRS))).isEqualTo(ChainVerdict.AGREED);
        assertThat(among(3, serving(OURS), starting(THEIRS), starting(THEIRS))).isEqualTo(ChainVerdict.DIFFERENT);
    }

    @Test
    void withoutAMajorityNobodyWhoIsStartingServesOrGivesWay() {
        assertThat(among(3, starting(OURS), starting(THEIRS))).isEqualTo(ChainVerdict.DISPUTED);
        assertThat(among(3, starting(OURS), starting(THEIRS), starting(fingerprint(7, 2, 3))))
                .isEqualTo(ChainVerdict.DISPUTED);
        assertThat(among(5, starting(OURS), starting(OURS))).isEqualTo(ChainVerdict.UNKNOWN);
    }

    @Test
    void aReplicaThatAMajorityHasBackedSpeaksForIt() {
        assertThat(among(5, starting(OURS), serving(OURS))).isEqualTo(ChainVerdict.AGREED);
        assertThat(among(3, starting(OURS), serving(THEIRS)))
                .as("its majority may be that of an old disk, from when it voted alone")
                .isEqualTo(ChainVerdict.DISPUTED);
        assertThat(among(3, serving(OURS), starting(THEIRS))).isEqualTo(ChainVerdict.UNKNOWN);
        assertThat(among(3, serving(OURS), serving(THEIRS))).isEqualTo(ChainVerdict.DISPUTED);
    }

    @Test
    void anotherTermThatIsNotCommittedAShorterLogOrDamageSaysNothing() {
        List<ChainReport> silent = List.of(
                serving(fingerprint(7, 3, 2)), serving(fingerprint(6, 2, 2)), new ChainReport(true, false, 0, null));
        for (ChainReport other : silent)
            assertThat(among(3, starting(OURS), other, other)).isEqualTo(ChainVerdict.UNKNOWN);
    }

    @Test
    void anotherTermIsAForkOnlyWhereBothHaveCommitted() {
        ChainReport ours = new ChainReport(true, false, 7, OURS);
        ChainReport committed = new ChainReport(true, false, 7, fingerprint(7, 3, 2));
        ChainReport pending = new ChainReport(true, false, 6, fingerprint(7, 3, 2));

        assertThat(among(3, ours, committed, committed)).isEqualTo(ChainVerdict.DIFFERENT);
        assertThat(among(3, ours, committed)).isEqualTo(ChainVerdict.DISPUTED);
        assertThat(among(3, ours, pending, pending)).isEqualTo(ChainVerdict.UNKNOWN);
        assertThat(among(3, pending, ours, ours)).isEqualTo(ChainVerdict.UNKNOWN);
    }

    @Test
    void aNodeThatDoesNotVoteDoesNotCountItself() {
        assertThat(ChainVerdict.of(starting(OURS), false, List.of(starting(OURS)), 3))
                .isEqualTo(ChainVerdict.UNKNOWN);
    }

    @Test
    void messagesSurviveTheWireAndNonsenseIsRefused() {
        var request = new EntryRequest(6, 7, OURS);
        var entries = List.of(
                new LogEntry(6, 1, LogEntry.Kind.BARRIER, new byte[9]),
                new LogEntry(7, 2, LogEntry.Kind.NO_OP, new byte[0]));
        assertThat(EntryRequest.decode(request.encode())).isEqualTo(request);
        assertThat(request.decodeAnswer(EntryRequest.encodeAnswer(entries))).isEqualTo(entries);
        assertThat(ChainReport.decode(serving(OURS).encode())).isEqualTo(serving(OURS));

        var random = new SplittableRandom(1);
        List<Consumer<byte[]>> decoders = List.of(EntryRequest::decode, request::decodeAnswer, ChainReport::decode);
        for (int round = 0; round < 30_000; round++) {
            byte[] bytes = Arrays.copyOf(EntryRequest.encodeAnswer(entries), 1 + random.nextInt(70));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                decoders.get(round % decoders.size()).accept(bytes);
            } catch (IllegalArgumentException refused) {
                // The one failure that is allowed.
            }
        }
    }

    private static ChainVerdict among(int voters, ChainReport self, ChainReport... others) {
        return ChainVerdict.of(self, true, List.of(others), voters);
    }

    private static ChainReport starting(Fingerprint fingerprint) {
        return new ChainReport(false, false, 0, fingerprint);
    }

    private static ChainReport serving(Fingerprint fingerprint) {
        return new ChainReport(true, false, 0, fingerprint);
    }

    private static Fingerprint fingerprint(long index, long term, long hash) {
        return new Fingerprint(index, term, new ChainHead(40, new ChainHash(0, hash), 0));
    }
}
