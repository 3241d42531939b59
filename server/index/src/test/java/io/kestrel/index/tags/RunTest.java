package io.kestrel.index.tags;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.SimulatedFiles;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.TagNeed;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.index.tags.RunPartition.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunTest {
    private static final long SPAN = 1L << 40;
    /** So few that many names are each other's prefixes. */
    private static final byte[] LETTERS = {0, 1, 'a', (byte) 0x80, (byte) 0xFF};

    private record Posting(int code, long position) {}

    @TempDir
    Path folder;

    private final List<Run> opened = new ArrayList<>();

    @AfterEach
    void close() {
        opened.forEach(Run::release);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void runsOfManyPartitionsAndTheirMergeAgreeWithAPlainScanHoweverMuchIsInMemory(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        NavigableMap<byte[], List<Posting>> all = new TreeMap<>(Arrays::compareUnsigned);
        List<Run> runs = new ArrayList<>();
        for (int names : List.of(30_000, 0, 3000, 1)) {
            var postings = makeUp(random, names, runs.size() * SPAN);
            postings.forEach((name, list) ->
                    all.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(list));
            runs.add(write(runs.size(), runs.size() + 1, new Listed(postings)));
        }
        Run merged = write(0, runs.size(), new MergedSummaries(runs, true));
        assertThat(merged.partitions()).hasSizeGreaterThan(2);
        assertThat(merged.digest())
                .isEqualTo(runs.stream().mapToLong(Run::digest).sum());

        for (List<Run> chain : List.of(runs, List.of(merged))) {
            for (var load : new Residency(IndexOptions.TINY, (seed - 1) * 300_000).plan(chain, List.of()))
                load.perform();
            var search = new RunSearch(
                    new SimulatedFiles().open(IndexOptions.TINY), 200_000, new TagDemand(folder), (_, _) -> {});
            for (byte[] known : all.keySet()) {
                for (byte[] name : List.of(known, name(random))) {
                    TermProbe probe = new TermProbe().aimAt(name, 0, name.length);
                    search.sum(chain, probe, true);
                    requireSummaryOf(all.getOrDefault(name, List.of()), probe.found);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void packedCountsAgreeWithAPlainScanThroughoutTheHandOverToAMergedRun(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        NavigableMap<byte[], List<Posting>> all = new TreeMap<>(Arrays::compareUnsigned);
        List<Run> runs = new ArrayList<>();
        for (int names : List.of(20_000, 0, 3000, 1)) {
            var postings = makeUp(random, names, runs.size() * SPAN);
            postings.forEach((name, list) ->
                    all.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(list));
            Run run = write(runs.size(), runs.size() + 1, new Listed(postings));
            for (int n = 0; n < run.partitions().size(); n++) new Residency.Load(run, n, Part.COUNTS).perform();
            runs.add(run);
        }
        Run merged = write(0, runs.size(), new MergedSummaries(runs, true));
        merged.takeOverFrom(runs);
        var search =
                new RunSearch(new SimulatedFiles().open(IndexOptions.TINY), 0, new TagDemand(folder), (_, _) -> {});

        for (int packed = 0; packed <= merged.partitions().size(); packed++) {
            if (packed > 0) new Residency.Load(merged, packed - 1, Part.COUNTS).perform();
            for (byte[] known : all.keySet()) {
                for (byte[] name : List.of(known, name(random))) {
                    TermProbe probe = new TermProbe().aimAt(name, 0, name.length);
                    assertThat(search.sum(List.of(merged), probe.forCountsThrough(4 * SPAN), false))
                            .isTrue();
                    assertThat(countsOf(probe.found)).isEqualTo(countsOf(all.getOrDefault(name, List.of())));
                }
            }
        }
        assertThat(runs)
                .flatMap(Run::partitions)
                .hasSizeGreaterThan(3)
                .allMatch(partition -> partition.held(Part.COUNTS) == null);
    }

    @Test
    void noFlippedBitInPackedCountsGivesAWrongAnswer() throws IOException {
        var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
        for (int n = 0; n < 300; n++)
            postings.put(new byte[] {2, (byte) (n / 9), (byte) (n % 9 * 2)}, List.of(new Posting(n % 5, n + 1)));
        byte[] packed = CountPacker.pack(new Listed(postings));
        var probe = new TermProbe();
        int damaged = 0;

        for (int bit = 0; bit < packed.length * Byte.SIZE; bit++) {
            packed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (int n = bit % 7; n < 300; n += 7) {
                byte[] name = {2, (byte) (n / 9), (byte) (n % 9 * 2)};
                if (PackedCounts.search(packed, probe.aimAt(name, 0, 3), 1) == PackedCounts.Outcome.DAMAGED) damaged++;
                else if (probe.found.size() != 1 || probe.found.code(0) != n % 5 || probe.found.count(0) != 1)
                    throw new AssertionError("bit " + bit + " changes the counts of name " + n);
            }
            packed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }
        assertThat(damaged).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"fan:%012x, 0xFFFFFFFFFFFF, 5.3", "user%d, 2000000, 2.0", "%x/cart/of/a/long/name, 0xFFFFFF, 17"})
    void idsPackIntoLittleMoreThanTheirEntropyAndNoneIsTakenForAnother(String pattern, long ids, double mostBytes)
            throws IOException {
        var random = new SplittableRandom(1);
        var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
        List<byte[]> asked = new ArrayList<>();
        for (int n = 0; n < 12_000; n++) {
            long id = random.nextLong(ids);
            for (long near = id; near < id + 3; near++)
                asked.add(pattern.formatted(near).getBytes(UTF_8));
            postings.put(pattern.formatted(id).getBytes(UTF_8), List.of(new Posting(n % 100 < 90 ? 1 : n % 37, 1)));
        }
        for (byte[] name : List.copyOf(asked.subList(0, 300))) {
            asked.add(Arrays.copyOf(name, name.length - 1));
            for (byte letter : LETTERS) {
                asked.add(name.clone());
                asked.getLast()[random.nextInt(name.length)] = letter;
            }
        }

        byte[] packed = CountPacker.pack(new Listed(postings));

        assertThat((double) packed.length / postings.size()).isLessThan(mostBytes);
        var probe = new TermProbe();
        for (byte[] name : asked) {
            assertThat(PackedCounts.search(packed, probe.aimAt(name, 0, name.length), 1))
                    .isNotEqualTo(PackedCounts.Outcome.DAMAGED);
            assertThat(countsOf(probe.found)).isEqualTo(countsOf(postings.getOrDefault(name, List.of())));
        }
    }

    /** Leading zeros, both cases, signs, the widest alphabets, and endings on both sides of what a word holds. */
    @ParameterizedTest
    @ValueSource(strings = {"01", "0123456789", "0123456789abcdefABCDEF", "0-+.e", "\u0001z", "0z\u00e9\u20ac", "any"})
    void namesThatLookLikeNumbersKeepTheirOwnCounts(String alphabet) throws IOException {
        var random = new SplittableRandom(alphabet.hashCode());
        byte[] letters = alphabet.equals("any") ? new byte[256] : alphabet.getBytes(UTF_8);
        if (alphabet.equals("any")) for (int letter = 0; letter < 256; letter++) letters[letter] = (byte) letter;
        var probe = new TermProbe();
        for (int digits : new int[] {1, 2, 3, 6, 7, 8, 12, 13, 16, 17, 24, 55, 56, 57}) {
            var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
            List<byte[]> asked = new ArrayList<>();
            int names = new int[] {1, 2, 129, 256, 257, 900}[random.nextInt(6)];
            for (int n = 0; n < names; n++) {
                byte[] name = new byte[1 + digits + (names == 900 ? random.nextInt(2) : 0)];
                Arrays.fill(name, letters[0]);
                for (int at = random.nextInt(4) == 0 ? random.nextInt(name.length) : 1; at < name.length; at++)
                    name[at] = letters[random.nextInt(letters.length)];
                postings.put(name, List.of(new Posting(n % 61, 1)));
                asked.addAll(List.of(name, Arrays.copyOf(name, name.length - 1), Arrays.copyOf(name, name.length + 1)));
                for (int other : new int[] {letters[0], letters[letters.length - 1], random.nextInt(256)}) {
                    asked.add(name.clone());
                    asked.getLast()[random.nextInt(name.length)] = (byte) other;
                }
            }

            byte[] packed = CountPacker.pack(new Listed(postings));

            for (byte[] name : asked) {
                assertThat(PackedCounts.search(packed, probe.aimAt(name, 0, name.length), 1))
                        .isEqualTo(
                                postings.containsKey(name) ? PackedCounts.Outcome.FOUND : PackedCounts.Outcome.ABSENT);
                assertThat(countsOf(probe.found)).isEqualTo(countsOf(postings.getOrDefault(name, List.of())));
            }
            for (int flip = 0; flip < 400; flip++) {
                byte[] flipped = packed.clone();
                flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                byte[] name = asked.get(random.nextInt(asked.size()));
                if (PackedCounts.search(flipped, probe.aimAt(name, 0, name.length), 1) != PackedCounts.Outcome.DAMAGED)
                    assertThat(countsOf(probe.found)).isEqualTo(countsOf(postings.getOrDefault(name, List.of())));
            }
        }
    }

    @Test
    void countsThatLackRoomTakeThatOfTheFiltersBesideThem() throws IOException {
        var random = new SplittableRandom(1);
        List<Run> runs = new ArrayList<>();
        long bytes = 0;
        for (int n = 0; n < 2; n++) {
            var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
            while (postings.size() < 60_000)
                postings.put("f%012x".formatted(random.nextLong(1L << 48)).getBytes(UTF_8), List.of(new Posting(1, 1)));
            runs.add(write(n, n + 1, new Listed(postings)));
            for (RunPartition partition : runs.getLast().partitions()) {
                partition.hold(Part.COUNTS, runs.getLast().read(partition, Part.COUNTS));
                bytes += partition.bytes(Part.COUNTS) + partition.bytes(Part.FENCES);
            }
        }
        var demand = new TagDemand(folder);
        demand.adopt(List.of(new TagNeed(new byte[] {'f'}, true, 100, 100, 100)));

        for (var load : new Residency(IndexOptions.TINY, bytes).plan(runs, demand.savings())) load.perform();

        assertThat(runs)
                .flatMap(Run::partitions)
                .allMatch(partition -> partition.held(Part.COUNTS) != null && partition.held(Part.FILTER) == null);
    }

    private static Map<Integer, Long> countsOf(List<Posting> postings) {
        return postings.stream().collect(Collectors.groupingBy(Posting::code, Collectors.counting()));
    }

    private static Map<Integer, Long> countsOf(TypeCounts found) {
        return IntStream.range(0, found.size()).boxed().collect(Collectors.toMap(found::code, found::count));
    }

    @Test
    void aChainTakesNoRunTwiceAndNoneAfterAGap() throws IOException {
        var nothing = new Listed(new TreeMap<>(Arrays::compareUnsigned));
        Run first = write(0, 1, nothing);
        Run third = write(2, 3, nothing);
        Chain chain = new Chain(List.of(), boundary(0)).plus(first);

        assertThatThrownBy(() -> chain.plus(first)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> chain.plus(third)).isInstanceOf(IllegalStateException.class);
    }

    @ParameterizedTest
    @EnumSource
    void anAuditNoticesABitThatHasFlippedInMemory(Part part) throws IOException {
        Run run = write(0, 1, new Listed(makeUp(new SplittableRandom(1), 10, 0)));
        RunPartition partition = run.partitions().getFirst();
        byte[] held = run.read(partition, part);
        held[held.length / 2] ^= 1;
        partition.hold(part, held);

        assertThatThrownBy(new RunReader(run, true)::next).isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void anAuditKeepsRunsReadableThatAreMergedAwayButNotTheirMemory() throws IOException {
        var random = new SplittableRandom(1);
        for (int n = 0; n < 2; n++) write(n, n + 1, new Listed(makeUp(random, 10, n * SPAN)));
        var directory = new TagDirectory(folder, boundary(0), boundary(2), CheckedFiles.UNRECORDED);
        List<Run> audited = directory.retain().runs();
        opened.addAll(audited);
        for (var load : new Residency(IndexOptions.TINY, 1 << 20).plan(audited, List.of())) load.perform();

        directory.replace(audited, Run.open(write(0, 2, new MergedSummaries(audited, false)).file));
        directory.close();

        for (Run run : audited) {
            for (Part part : Part.values())
                assertThat(run.partitions().getFirst().held(part)).isNull();
            assertThat(new RunReader(run, true).next()).isTrue();
        }
    }

    /** The worst case, in which no tag is used twice, for as many flushes as 30 billion events take. */
    @Test
    void mergesKeepTheRunsFewAndRewriteEachEntryABoundedNumberOfTimes() {
        var random = new SplittableRandom(1);
        List<Long> sizes = new ArrayList<>();
        long flushed = 0;
        long merged = 0;
        for (int flush = 0; flush < 75_000; flush++) {
            sizes.add(flush / 1000 % 3 == 0 ? 10 : random.nextLong(9000, 11_000));
            flushed += sizes.getLast();
            while (MergePolicy.runsToMerge(sizes, true, Long.MAX_VALUE) > 0) {
                List<Long> inputs = sizes.subList(
                        sizes.size() - MergePolicy.runsToMerge(sizes, true, Long.MAX_VALUE), sizes.size());
                long output = inputs.stream().mapToLong(Long::longValue).sum();
                inputs.clear();
                sizes.add(output);
                merged += output;
            }
            assertThat(sizes.size()).isLessThan(26);
        }
        assertThat(merged).isLessThan(16 * flushed);
    }

    @Test
    void aBitThatFlipsInTheWritersBlockGetsIntoNoRun() throws Exception {
        var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
        for (byte seat = 0; seat < 20; seat++) postings.put(new byte[] {1, seat}, List.of(new Posting(1, 10 + seat)));
        // The restart, and then the first entry's name, count and position.
        for (int at : new int[] {-1, 3, 6, 7}) {
            try (var writer = new RunWriter(folder, new Span(boundary(0), boundary(1)), true, new Listed(postings))) {
                writer.copy(Integer.MAX_VALUE);
                Object block = field(writer, "block");
                if (at < 0) ((int[]) field(block, "restarts"))[1] ^= 1;
                else ((Varints.Writer) field(block, "entries")).bytes()[at] ^= 1;

                assertThatThrownBy(writer::finish).isInstanceOf(DamagedIndexException.class);
            }
            assertThat(folder).isEmptyDirectory();
        }
    }

    @Test
    @SuppressWarnings("unchecked")
    void aFenceThatIsWrongEitherWayGetsIntoNoRun() throws Exception {
        var postings = new TreeMap<byte[], List<Posting>>(Arrays::compareUnsigned);
        for (int seat = 0; seat < 4000; seat++)
            postings.put(new byte[] {1, (byte) (seat >> 8), (byte) seat}, List.of(new Posting(1, 10 + seat)));
        for (int error : new int[] {-1, 1}) {
            try (var writer = new RunWriter(folder, new Span(boundary(0), boundary(1)), true, new Listed(postings))) {
                writer.copy(Integer.MAX_VALUE);
                byte[] fence = ((List<byte[]>) field(field(writer, "blockFences"), "names")).get(1);
                fence[fence.length - 1] += (byte) error;

                assertThatThrownBy(writer::finish).hasMessageContaining("a look-up would miss");
            }
        }
    }

    @Test
    void aFlippedBitInItsListOfPartitionsSendsNoNameToAnother() throws IOException, ReflectiveOperationException {
        var postings = makeUp(new SplittableRandom(1), 30_000, 0);
        Run run = write(0, 1, new Listed(postings));
        List<byte[]> names = List.copyOf(postings.keySet());
        List<Integer> right = partitionsOf(names, run);
        byte[] fences = ((RunFooter) field(run, "footer")).fences();
        assertThat(right.getLast()).isGreaterThan(1);

        for (int at = 0; at < fences.length; at++) {
            fences[at] ^= 1;
            try {
                assertThat(partitionsOf(names, run).equals(right))
                        .as("byte %d", at)
                        .isTrue();
            } catch (DamagedIndexException | IndexOutOfBoundsException | IllegalArgumentException _) {
                // It gives no answer.
            }
            fences[at] ^= 1;
        }
    }

    @Test
    void theHeadsOfFencesPlaceANameAsTheFencesDoWhicheverBitOfThemFlips() throws ReflectiveOperationException {
        var random = new SplittableRandom(1);
        var names = new TreeSet<byte[]>(Arrays::compareUnsigned);
        while (names.size() < 300) {
            byte[] name = new byte[random.nextInt(1, 20)];
            for (int i = 0; i < 3; i++) name[random.nextInt(name.length)] = LETTERS[random.nextInt(LETTERS.length)];
            names.add(name);
        }
        var some = new Fences();
        names.stream().filter(_ -> random.nextInt(15) == 0).forEach(name -> some.add(name, 0));
        byte[] fences = some.encode(0);
        var heads = new FenceHeads(fences);
        assertThat(names.stream().filter(name -> heads.partitionFor(name, name.length) > 0))
                .hasSizeGreaterThan(200);
        long[] rows = (long[]) field(heads, "rows");

        for (int bit = 0; bit < rows.length * Long.SIZE; bit++) {
            rows[bit / Long.SIZE] ^= 1L << bit;
            for (byte[] name : names) {
                int placed;
                try {
                    placed = heads.partitionFor(name, name.length);
                } catch (DamagedIndexException _) {
                    break;
                }
                if (placed != FenceHeads.UNDECIDED && placed != Fences.pieceFor(fences, 0, name, name.length))
                    throw new AssertionError("bit " + bit + " misplaces " + Arrays.toString(name));
            }
            rows[bit / Long.SIZE] ^= 1L << bit;
        }
    }

    private static List<Integer> partitionsOf(List<byte[]> names, Run run) {
        return names.stream().map(name -> run.partitionFor(name, name.length)).toList();
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static void requireSummaryOf(List<Posting> postings, TypeCounts found) {
        var byType = postings.stream().collect(Collectors.groupingBy(Posting::code));
        assertThat(found.size()).isEqualTo(byType.size());
        for (int row = 0; row < found.size(); row++) {
            List<Posting> ofType = byType.getOrDefault(found.code(row), List.of());
            assertThat(found.count(row)).isEqualTo(ofType.size());
            assertThat(found.last(row)).isEqualTo(ofType.getLast().position);
        }
        assertThat(new Posting(found.secondCode(), found.second()))
                .isEqualTo(postings.size() < 2 ? new Posting(0, 0) : postings.get(postings.size() - 2));
    }

    private static NavigableMap<byte[], List<Posting>> makeUp(SplittableRandom random, int names, long after) {
        NavigableMap<byte[], List<Posting>> postings = new TreeMap<>(Arrays::compareUnsigned);
        long position = after;
        for (int n = 0; n < names; n++) {
            List<Posting> list = postings.computeIfAbsent(name(random), _ -> new ArrayList<>());
            boolean fillsAPage = random.nextInt(5000) == 0;
            for (int i = fillsAPage ? 3000 : random.nextInt(1, 4); i > 0; i--) {
                position += 1 + random.nextInt(1 << random.nextInt(20));
                list.add(new Posting(random.nextInt(fillsAPage ? TypeCodes.MAX + 1 : 3), position));
            }
        }
        return postings;
    }

    private static byte[] name(SplittableRandom random) {
        byte[] name = new byte[random.nextInt(1, random.nextInt(50) == 0 ? 1026 : 16)];
        for (int i = 0; i < name.length; i++) name[i] = LETTERS[random.nextInt(LETTERS.length)];
        return name;
    }

    private Run write(int from, int to, Summaries source) throws IOException {
        try (var writer = new RunWriter(folder, new Span(boundary(from), boundary(to)), from == 0, source)) {
            writer.copy(Integer.MAX_VALUE);
            opened.add(Run.open(writer.finish()));
            return opened.getLast();
        }
    }

    private static Boundary boundary(int number) {
        return new Boundary(number * SPAN, number);
    }

    private static final class Listed implements Summaries {
        private final Iterator<Map.Entry<byte[], List<Posting>>> entries;
        private Map.Entry<byte[], List<Posting>> entry = Map.entry(new byte[0], List.of());

        Listed(NavigableMap<byte[], List<Posting>> postings) {
            entries = postings.entrySet().iterator();
        }

        @Override
        public boolean next() {
            if (!entries.hasNext()) return false;
            entry = entries.next();
            return true;
        }

        @Override
        public byte[] name() {
            return entry.getKey();
        }

        @Override
        public int nameLength() {
            return name().length;
        }

        @Override
        public void addTo(TypeCounts sum) {
            entry.getValue().forEach(posting -> sum.add(posting.code, 1, posting.position));
        }
    }
}
