package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.UnsealedStart;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node moves from {@code a69ddc4f} and back, whose checkpoints name no boots. */
class CheckpointTest {
    private static final Voters VOTERS = Voters.of(List.of("n1", "n2"));
    private static final LogPoint BARRIER = new LogPoint(4, 2);

    @Test
    void anEarlierOneIsReadWithItsBootsUnknownAndTheyStayUnknown() {
        Checkpoint read = Checkpoint.readFrom(new Decoder(earlierLayout()));

        assertThat(read).isEqualTo(with(null));
        assertThat(Checkpoint.readFrom(new Decoder(bytesOf(read)))).isEqualTo(read);
    }

    @Test
    void theBootsFollowAllThatAnEarlierReleaseReads() {
        Checkpoint checkpoint = with(Set.of(7L, 8L));

        assertThat(bytesOf(checkpoint)).startsWith(earlierLayout());
        assertThat(Checkpoint.readFrom(new Decoder(bytesOf(checkpoint)))).isEqualTo(checkpoint);
    }

    @Test
    void soDoesTheStartThatSupersededAProcessWhichWasThenNamedAgain() {
        UnsealedStart start = UnsealedStart.later(
                new UnsealedStart(new LogPoint(3, 2), Set.of(8L, 9L)), new UnsealedStart(BARRIER, Set.of(7L, 8L)));
        var checkpoint = new Checkpoint(9, 2, VOTERS, Map.of(), Map.of("n2", start));

        assertThat(start.before()).isEqualTo(Map.of(7L, new LogPoint(3, 2)));
        assertThat(bytesOf(checkpoint)).startsWith(earlierLayout());
        assertThat(Checkpoint.readFrom(new Decoder(bytesOf(checkpoint)))).isEqualTo(checkpoint);
    }

    private static byte[] earlierLayout() {
        Encoder out = VOTERS.writeTo(new Encoder().number(9).number(2)).textMap(Map.of());
        return BARRIER.writeTo(out.number(1).text("n2")).toBytes();
    }

    private static Checkpoint with(@Nullable Set<Long> boots) {
        return new Checkpoint(9, 2, VOTERS, Map.of(), Map.of("n2", new UnsealedStart(BARRIER, boots)));
    }

    private static byte[] bytesOf(Checkpoint checkpoint) {
        return checkpoint.writeTo(new Encoder()).toBytes();
    }
}
