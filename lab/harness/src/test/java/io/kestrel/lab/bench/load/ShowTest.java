package io.kestrel.lab.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShowTest {
    private final Show show = new Show("opera", 1_000);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theLastSeatsOnOfferAreEquallyLikely() {
        int[] left = {0, 1, 63, 64, 999};
        assertThat(show.claimOffered(1_000, random)).doesNotHaveDuplicates();
        show.giveUp(left);

        int[] picks = new int[1_000];
        for (int i = 0; i < 10_000; i++) {
            int[] seats = Objects.requireNonNull(show.claimOffered(1, random));
            picks[seats[0]]++;
            show.giveUp(seats);
        }

        for (int seat : left) assertThat(picks[seat]).isBetween(1_850, 2_150);
        assertThat(show.claimOffered(6, random)).isNull();
        assertThat(show.offered()).isEqualTo(5);
    }

    @Test
    void everySeatIsOnOfferAgainAfterManyThreadsHaveComeAndGone() {
        IntStream.range(0, 5_000).parallel().forEach(_ -> {
            ThreadLocalRandom own = ThreadLocalRandom.current();
            int[] seats = own.nextBoolean() ? show.claimOffered(300, own) : show.claimBlindly(6, own);
            if (seats != null) show.giveUp(seats);
        });

        assertThat(show.claimOffered(1_000, random)).doesNotHaveDuplicates();
    }
}
