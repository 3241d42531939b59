package io.kestrel.index.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.encoding.TypeFilter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemtableTest {
    @Test
    void countsByTypeInALongListAreRightWhileItGrows() {
        var random = new SplittableRandom(1);
        var memtable = new Memtable(0);
        Name show = Name.tag("show:1");
        int[] codes = random.ints(5000, 1, 4).toArray();

        for (int position = 1; position <= codes.length; position++) {
            memtable.addPosting(show.bytes, 0, show.bytes.length, show.hash, position, codes[position - 1]);
            int after = random.nextInt(position);
            int through = random.nextInt(after + 1, position + 1);
            long expected = Arrays.stream(codes, after, through)
                    .filter(code -> code != 2)
                    .count();

            assertThat(memtable.count(show, TypeFilter.of(new int[] {3, 1}), after, through))
                    .isEqualTo(expected);
        }
    }

    @Test
    void namesWithTheSameHashStayApart() {
        long sameHash = 42L << 32;
        var table = new NameTable(0, 0, (_, _, _) -> sameHash);

        for (int n = 0; n < 100; n++)
            assertThat(table.add(new byte[] {(byte) n}, 0, 1, sameHash)).isEqualTo(n);

        assertThat(table.lookUp(new byte[] {57}, 0, 1, sameHash)).isEqualTo(57);
        assertThat(table.lookUp(new byte[] {57, 0}, 0, 2, sameHash)).isEqualTo(NameTable.ABSENT);
    }

    @Test
    void namesSortAsUnsignedBytes() {
        var random = new SplittableRandom(1);
        var table = new NameTable(0, 0);
        byte[] alphabet = {0, 1, -1};
        for (int n = 0; n < 20_000; n++) {
            byte[] name = new byte[1 + random.nextInt(14)];
            for (int i = 0; i < name.length; i++) name[i] = alphabet[random.nextInt(alphabet.length)];
            table.add(name, 0, name.length, new Name(name).hash);
        }

        List<byte[]> sorted =
                Arrays.stream(table.sorted()).mapToObj(table::name).toList();

        assertThat(table.sorted()).doesNotHaveDuplicates().hasSize(table.size());
        assertThat(sorted).isSortedAccordingTo(Arrays::compareUnsigned);
    }
}
