package io.kestrel.sequencer.pick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TagTableTest {
    private record Entry(int hash, int pool, int place) {}

    /** The hashes are few, and crowd around the end of one small table. */
    @Test
    void itFindsExactlyWhatIsThereAsItGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        var table = new TagTable();
        List<Entry> plain = new ArrayList<>();

        for (int step = 0; step < 20_000; step++) {
            if (plain.isEmpty() || random.nextInt(10) < (step / 1000 % 2 == 0 ? 7 : 3)) {
                var entry = new Entry(hash(random), 1 + random.nextInt(TagTable.MOST_POOLS), 400_000 - step);
                table.add(entry.hash, entry.pool, entry.place);
                plain.add(entry);
            } else {
                Entry entry = plain.remove(random.nextInt(plain.size()));
                table.remove(entry.hash, entry.pool, entry.place);
            }

            int sought = hash(random);
            List<Entry> found = new ArrayList<>();
            table.visit(sought, (pool, place) -> found.add(new Entry(sought, pool, place)));
            assertThat(found)
                    .containsExactlyInAnyOrderElementsOf(
                            plain.stream().filter(entry -> entry.hash == sought).toList());
            assertThat(table.has(sought)).isEqualTo(!found.isEmpty());
        }
    }

    private static int hash(SplittableRandom random) {
        return (1 << 20) + random.nextInt(-100, 100);
    }
}
