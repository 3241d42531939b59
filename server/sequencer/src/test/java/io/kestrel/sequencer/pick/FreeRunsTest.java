package io.kestrel.sequencer.pick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreeRunsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 128, 700, 4096})
    void theFirstRunIsTheOneThatAPlainSearchFinds(int places) {
        var random = new SplittableRandom(places);
        char[] plain = new char[places];
        Arrays.fill(plain, '.');
        var runs = new FreeRuns(places, _ -> true);

        for (int step = 0; step < 2000; step++) {
            int count = 1 + random.nextInt(random.nextBoolean() ? 6 : Math.min(places, 300) + 1);
            assertThat(runs.has(count) ? runs.first(count) : -1)
                    .isEqualTo(new String(plain).indexOf(".".repeat(count)));

            boolean isFree = random.nextInt(3) == 0;
            int from = random.nextInt(places);
            int to = Math.min(places, from + 1 + random.nextInt(isFree ? 150 : 4));
            for (int place = from; place < to; place++) {
                plain[place] = isFree ? '.' : 'x';
                runs.set(place, isFree);
            }
        }
    }
}
