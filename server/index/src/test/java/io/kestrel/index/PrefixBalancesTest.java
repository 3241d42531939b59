package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Event;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listings of balances against a plain model, in small pages, while memtables are flushed and tails are sealed between them. */
class PrefixBalancesTest {
    private static final Comparator<String> BY_BYTES =
            Comparator.comparing(tag -> tag.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private final long seed = Long.getLong("seed", System.nanoTime());
    private final SplittableRandom random = new SplittableRandom(seed);
    private final History history = new History(ChainHead.EMPTY);
    private final EventIndex index = EventIndex.openWithoutFlushing(
            new SimulatedFiles().open(IndexOptions.TINY), IndexOptions.TINY, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    private final List<Long> heads = new ArrayList<>();

    @AfterEach
    void close() {
        index.close();
    }

    /** With that many codes left, the other types get none. */
    @ParameterizedTest
    @ValueSource(ints = {TypeCodes.MAX - 1, 2})
    void theyAgreeWithAPlainCount(int codesLeft) {
        var traffic = new RandomTraffic(random, 5);
        traffic.withAmounts();
        index.add(history.append(
                "filler",
                IntStream.range(codesLeft, TypeCodes.MAX)
                        .mapToObj(n -> Event.of("Filler" + n))
                        .toArray(Event[]::new)));
        long rows = 0;
        for (int round = 0; round < 300; round++) {
            write(traffic);
            if (round % 3 == 0) rows += checkListing(traffic);
        }
        assertThat(rows).isGreaterThan(200);
        assertThat(index.view().memoryStart()).as("what only the files hold").isPositive();
    }

    private void write(RandomTraffic traffic) {
        index.add(traffic.commitTo(history));
        heads.add(history.head().position());
        index.flusher().flushOne(random);
    }

    private int checkListing(RandomTraffic traffic) {
        List<String> types = Stream.generate(traffic::type).distinct().limit(3).toList();
        String tag = traffic.tag();
        boolean isPrefix = random.nextInt(5) > 0;
        int kept = isPrefix
                ? tag.offsetByCodePoints(0, 1 + random.nextInt(Math.min(3, tag.codePointCount(0, tag.length()))))
                : tag.length();
        var rule = new Rule(
                "r",
                tag.substring(0, kept),
                isPrefix,
                types.subList(0, 2),
                types.subList(2, 2 + random.nextInt(2)),
                1,
                random.nextBoolean());
        BalanceQuery query =
                new BalanceQuery("r", "", random.nextBoolean() ? List.of() : List.of(traffic.type())).under(rule);
        long head = random.nextBoolean() ? heads.getLast() : heads.get(random.nextInt(heads.size()));

        List<TagBalance> listed = new ArrayList<>();
        for (String after = ""; after != null; ) {
            after = index.view()
                    .balances(
                            rule,
                            query,
                            head,
                            after,
                            1 + random.nextInt(40),
                            listed::add,
                            () -> random.nextInt(20) > 0);
            if (random.nextInt(10) == 0) write(traffic);
        }

        assertThat(listed).as("-Dseed=%d: %s as of %d", seed, rule, head).isEqualTo(expected(rule, query, head));
        return listed.size();
    }

    private List<TagBalance> expected(Rule rule, BalanceQuery query, long head) {
        return history.tags(head)
                .distinct()
                .filter(rule::covers)
                .sorted(BY_BYTES)
                .map(tag -> new TagBalance(
                        tag,
                        total(rule, tag, rule.taken(), head).subtract(total(rule, tag, rule.returned(), head)),
                        matches(tag, query.types(), head)
                                .mapToObj(position -> new Newest(Position.of(position), history.typeAt(position)))
                                .findFirst()
                                .orElse(null)))
                .filter(row -> row.balance().signum() != 0)
                .toList();
    }

    private BigInteger total(Rule rule, String tag, List<String> types, long head) {
        if (types.isEmpty()) return BigInteger.ZERO;
        return rule.sum()
                ? history.sum(tag, types, 0, head).total().toBigInteger()
                : BigInteger.valueOf(matches(tag, types, head).count());
    }

    private LongStream matches(String tag, List<String> types, long head) {
        return history.matches(Query.of(new Query.Item(types, List.of(tag))), 0, head, true);
    }
}
