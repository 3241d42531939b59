package io.kestrel.sequencer.turns;

import static io.kestrel.sequencer.Groups.flat;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.sequencer.PlainLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a loser was competing for, and how operators see it. */
class ContestTest {
    private static final Event USE = Event.of("Used", "promo:X", "fan:ada");

    private final PlainLog log = new PlainLog();

    @Test
    void rivalsForTheSameTagsMeetWhateverTheirTypesAndOrder() {
        assertThat(over(List.of("Used"), "show:1", "promo:X")).isEqualTo(over(List.of("Held"), "promo:X", "show:1"));
    }

    @Test
    void contestsAreNamedAndOrderedByTagsAndThenTypes() {
        Stream<Contest> contests = Stream.of(
                tagged("show:1"),
                over(List.of("Used"), "show:1", "promo:X"),
                over(List.of("Used", "Held")),
                Contest.EVERYTHING);

        assertThat(contests.sorted().map(Contest::name))
                .containsExactly("(everything)", "type Held | Used", "promo:X & show:1", "show:1");
    }

    @Test
    void ordinaryContestsHaveIdsOfTheirOwn() {
        Stream<Contest> alike =
                Stream.of(tagged("Aa"), tagged("BB"), tagged("A", "a"), over(List.of("Aa")), Contest.EVERYTHING);
        Stream<Contest> seats = IntStream.range(0, 1000).mapToObj(seat -> tagged("seat:" + seat));

        assertThat(Stream.concat(alike, seats).map(Contest::id)).doesNotHaveDuplicates();
    }

    @Test
    void theContestIsTheItemThatMovedLast() {
        commit("fan:ada", "promo:X", "seat:1");
        Query watched = Query.tagged("fan:ada").or(Query.tagged("promo:X")).or(Query.tagged("show:1"));

        assertThat(loss(watched, 1, 7, USE)).isEqualTo(new Loss(tagged("promo:X"), 2, sender(7, USE)));
        assertThat(loss(watched, 2, 7, USE)).isEqualTo(new Loss(tagged("promo:X"), 2, sender(7, USE)));
    }

    @Test
    void aConditionOnTheWholeLogLosesToItsHead() {
        commit("seat:1", "seat:2");

        assertThat(loss(Query.ALL, 1, 7, USE)).isEqualTo(new Loss(Contest.EVERYTHING, 2, sender(7, USE)));
    }

    @Test
    void aLoserIsTheSameThroughAnyClientButNotWithOtherEvents() {
        assertThat(sender(7, USE).subject())
                .isEqualTo(sender(8, USE).subject())
                .isNotEqualTo(sender(7, Event.of("Used", "promo:X", "fan:bob")).subject());
    }

    @Test
    void aRateCoversThisPeriodOfFiveSecondsAndTheOneBefore() {
        Contest promo = tagged("promo:X");
        ConflictRates rates = new ConflictRates(seconds(100));

        for (int i = 0; i < 40; i++) rates.record(promo, seconds(101));
        assertThat(rates.perSecond(seconds(104))).isEqualTo(Map.of(promo, 40 / 4.0));

        for (int i = 0; i < 30; i++) rates.record(promo, seconds(106));
        assertThat(rates.perSecond(seconds(107))).isEqualTo(Map.of(promo, 70 / 7.0));
        assertThat(rates.perSecond(seconds(111))).isEqualTo(Map.of(promo, 30 / 6.0));
        assertThat(rates.perSecond(seconds(115))).isEmpty();
    }

    @Test
    void whenTheTableIsFullANewContestCostsEveryOtherOneConflict() {
        Contest hot = tagged("seat:0");
        ConflictRates rates = new ConflictRates(0);
        for (int seat = 0; seat < 1024; seat++) rates.record(tagged("seat:" + seat), 0);
        rates.record(hot, 0);
        rates.record(hot, 0);
        assertThat(rates.perSecond(0)).hasSize(1024);

        rates.record(tagged("promo:X"), 0);

        assertThat(rates.perSecond(0)).isEqualTo(Map.of(hot, 2.0));
    }

    private void commit(String... tags) {
        for (String tag : tags) log.add(Append.of(Event.of("Seen", tag)));
    }

    private Loss loss(Query watched, long brokenAt, long client, Event event) {
        return Loss.of(
                Clause.noneEver(watched),
                new BrokenClause(0, Position.of(brokenAt)),
                sender(client, event),
                log.asOf(log.head()));
    }

    private static Sender sender(long client, Event event) {
        return Sender.of(client, flat(Append.of(event)), 0);
    }

    private static Contest tagged(String... tags) {
        return over(List.of(), tags);
    }

    private static Contest over(List<String> types, String... tags) {
        return Contest.over(new Query.Item(types, List.of(tags)));
    }

    private static long seconds(int seconds) {
        return TimeUnit.SECONDS.toNanos(seconds);
    }
}
