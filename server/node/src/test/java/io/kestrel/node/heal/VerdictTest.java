package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.ChainHash;
import io.kestrel.log.ChainHead;
import io.kestrel.log.Fingerprint;
import io.kestrel.log.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class VerdictTest {
    private static final Fingerprint OURS = fingerprint(7, 2, 1);
    private static final Fingerprint THEIRS = fingerprint(7, 2, 2);

    @Test
    void aMajorityDecidesEitherWay() {
        assertThat(among(1, starting(OURS))).isEqualTo(Verdict.AGREED);
        assertThat(among(3, starting(OURS), starting(OURS), serving(THEIRS))).isEqualTo(Verdict.AGREED);
        assertThat(among(3, serving(OURS), starting(THEIRS), starting(THEIRS))).isEqualTo(Verdict.DIFFERENT);
    }

    @Test
    void withoutAMajorityNobodyWhoIsStartingServesOrGivesWay() {
        assertThat(among(3, starting(OURS), starting(THEIRS))).isEqualTo(Verdict.DISPUTED);
        assertThat(among(3, starting(OURS), starting(THEIRS), starting(fingerprint(7, 2, 3))))
                .isEqualTo(Verdict.DISPUTED);
        assertThat(among(5, starting(OURS), starting(OURS))).isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void aReplicaThatAMajorityHasBackedSpeaksForIt() {
        assertThat(among(5, starting(OURS), serving(OURS))).isEqualTo(Verdict.AGREED);
        assertThat(among(3, starting(OURS), serving(THEIRS))).isEqualTo(Verdict.DIFFERENT);
        assertThat(among(3, serving(OURS), starting(THEIRS))).isEqualTo(Verdict.UNKNOWN);
        assertThat(among(3, serving(OURS), serving(THEIRS))).isEqualTo(Verdict.DISPUTED);
    }

    @Test
    void anotherTermAShorterLogOrDamageSaysNothing() {
        List<Testimony> silent =
                List.of(serving(fingerprint(7, 3, 2)), serving(fingerprint(6, 2, 2)), new Testimony(true, null));
        for (Testimony other : silent)
            assertThat(among(3, starting(OURS), other, other)).isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void aNodeThatDoesNotVoteDoesNotCountItself() {
        assertThat(Verdict.of(starting(OURS), false, List.of(starting(OURS)), 3))
                .isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void messagesSurviveTheWireAndNonsenseIsRefused() {
        var request = new EntryRequest(6, 7, OURS);
        var entries = List.of(
                new LogEntry(6, 1, LogEntry.Kind.BARRIER, new byte[9]),
                new LogEntry(7, 2, LogEntry.Kind.NO_OP, new byte[0]));
        assertThat(EntryRequest.decode(request.encode())).isEqualTo(request);
        assertThat(request.decodeAnswer(EntryRequest.encodeAnswer(entries))).isEqualTo(entries);
        assertThat(Testimony.decode(serving(OURS).encode())).isEqualTo(serving(OURS));

        var random = new SplittableRandom(1);
        List<Consumer<byte[]>> decoders = List.of(EntryRequest::decode, request::decodeAnswer, Testimony::decode);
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

    private static Verdict among(int voters, Testimony self, Testimony... others) {
        return Verdict.of(self, true, List.of(others), voters);
    }

    private static Testimony starting(Fingerprint fingerprint) {
        return new Testimony(false, fingerprint);
    }

    private static Testimony serving(Fingerprint fingerprint) {
        return new Testimony(true, fingerprint);
    }

    private static Fingerprint fingerprint(long index, long term, long hash) {
        return new Fingerprint(index, term, new ChainHead(40, new ChainHash(0, hash), 0));
    }
}
