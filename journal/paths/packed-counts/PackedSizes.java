package io.kestrel.index.tags;

import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.tags.RunPartition.Part;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/** Packs the partitions of the runs that it is given, and prints sizes and processor time by the first letter of a tag. */
public class PackedSizes {
    public static void main(String[] files) throws Exception {
        var clock = ManagementFactory.getThreadMXBean();
        for (String file : files) {
            Run run = Run.open(Path.of(file));
            Map<Character, long[]> sums = new TreeMap<>();
            List<byte[]> fans = new ArrayList<>();
            for (RunPartition partition : run.partitions()) {
                var reader = new RunReader(run, List.of(partition), false);
                long names = 0;
                while (reader.next()) {
                    if (names++ % 8 == 0 && reader.name()[1] == 'f') fans.add(Arrays.copyOf(reader.name(), reader.nameLength()));
                }
                long began = clock.getCurrentThreadCpuTime();
                partition.hold(Part.COUNTS, run.read(partition, Part.COUNTS));
                long[] sum = sums.computeIfAbsent((char) reader.name()[1], _ -> new long[6]);
                sum[5] += clock.getCurrentThreadCpuTime() - began;
                sum[4] += names;
                for (Part part : Part.values()) sum[part.ordinal()] += partition.bytes(part);
            }
            sums.forEach((letter, s) -> System.out.printf("%s: %d names; bytes each: fences %.2f filter %.2f blocks %.2f counts %.2f; %d ns to pack%n",
                    letter, s[4], 1.0 * s[0] / s[4], 1.0 * s[1] / s[4], 1.0 * s[2] / s[4], 1.0 * s[3] / s[4], s[5] / s[4]));
            Collections.shuffle(fans, new Random(1));
            var probe = new TermProbe();
            long began = 0;
            for (int round = 0; round < 3; round++) {
                began = clock.getCurrentThreadCpuTime();
                for (byte[] name : fans) {
                    byte[] packed = run.partitions().get(run.partitionFor(name, name.length)).held(Part.COUNTS);
                    if (PackedCounts.search(packed, probe.aimAt(name, 0, name.length), 1) != PackedCounts.Outcome.FOUND) throw new AssertionError();
                }
            }
            System.out.println((clock.getCurrentThreadCpuTime() - began) / fans.size() + " ns a look-up");
        }
    }
}
