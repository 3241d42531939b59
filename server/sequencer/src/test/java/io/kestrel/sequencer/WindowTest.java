package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.flat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the window holds and forgets. Here a sale weighs three names, and a closed key four. */
class WindowTest {
    private static final Declined DECLINED = new Declined(new BrokenRule("seat", "seat:1", 1, 1), Position.START, true);

    @Test
    void itIsFullAtExactlyItsSizeWhateverFillsIt() {
        assertThat(salesThatFit(window(100, 6, 24), "seat:1")).isEqualTo(10);
        assertThat(salesThatFit(window(100, 6, 24), "x".repeat(128))).isEqualTo(6);

        Window window = window(100, 6, 24);
        for (int key = 0; key < 3; key++) window.close("key-" + key, DECLINED);
        assertThat(salesThatFit(window, "seat:1")).isEqualTo(6);
    }

    @Test
    void itForgetsWholeSlicesAndOnlyThoseThatTheIndexHas() {
        Window window = window(6, 0, 18);
        assertThat(salesThatFit(window, "seat:1")).isEqualTo(6);

        window.forgetThrough(1, 0);
        assertThat(window.meets(0, 0)).isTrue();
        assertThat(window.hasRoom()).isFalse();

        window.forgetThrough(2, 0);
        assertThat(window.meets(1, 0)).isFalse();
        assertThat(window.meets(2, 0)).isTrue();
        assertThat(salesThatFit(window, "seat:1")).isEqualTo(2);
    }

    @Test
    void itKeepsTheNewestSoThatFindingsAMomentOldStillReachIt() {
        Window window = window(3, 6, 9);
        assertThat(salesThatFit(window, "seat:1")).isEqualTo(5);

        window.forgetThrough(5, 0);

        assertThat(window.meets(3, 0)).isTrue();
        assertThat(window.meets(2, 0)).isFalse();
    }

    @Test
    void anAppendThatIsLargerThanTheWindowIsForgottenOnceTheIndexHasIt() {
        Window window = window(3, 6, 9);
        window.add(sale("x".repeat(1024), "order"), 0);

        window.forgetThrough(0, 0);
        assertThat(window.meets(0, 0)).isTrue();

        window.forgetThrough(1, 0);
        assertThat(window.meets(0, 0)).isFalse();
        assertThat(window.meets(1, 0)).isTrue();
    }

    @Test
    void aClosedKeyIsKeptUntilTheIndexHasItThoughItHasEveryEvent() {
        Window window = window(1, 0, 1);
        window.close("order", DECLINED);

        window.forgetThrough(0, 0);
        assertThat(lookUp(window, "order")).isEqualTo(DECLINED);
        assertThat(window.hasRoom()).isFalse();

        window.forgetThrough(0, 1);
        assertThat(window.meets(0, 0)).isFalse();
        assertThat(window.hasRoom()).isTrue();
    }

    @Test
    void oneSliceThatOverfillsItHoldsAppendsUpOnlyUntilItIsIndexed() {
        Window window = window(100, 1, 1);
        window.add(sale("seat:1", "order"), 0);
        assertThat(window.hasRoom()).isFalse();

        window.forgetThrough(1, 0);

        assertThat(window.meets(0, 0)).isTrue();
        assertThat(window.hasRoom()).isTrue();
    }

    @Test
    void oneAppendMayBringFarMoreTagsThanASliceExpects() {
        Window window = window(1, 0, 1);
        String[] seats =
                IntStream.range(0, 1000).mapToObj(seat -> "seat:" + seat).toArray(String[]::new);

        window.add(
                flat(Append.of(
                        Stream.of(seats).map(seat -> Event.of("Sold", seat)).toList())),
                0);

        assertThat(seats).allMatch(seat -> window.count(Query.tagged(seat), 0) == 1);
    }

    @Test
    void aTagIsNotTakenForAKeyOfTheSameName() {
        Window window = window(100, 0, 100);
        window.add(sale("first", "order-1"), 0);
        window.add(sale("second", "order-2"), 0);

        assertThat(lookUp(window, "first")).isNull();
        assertThat(lookUp(window, "second")).isNull();
    }

    @Test
    void aKeyNeitherCountsAsATagOfTheSameNameNorHidesIt() {
        Window window = window(100, 0, 100);
        window.add(sale("seat:1", "order-1"), 0);
        window.add(sale("seat:2", "seat:1"), 0);

        assertThat(mayRival(window, "seat:1", 0)).isTrue();
        assertThat(window.count(Query.tagged("seat:1"), 0)).isEqualTo(1);
        assertThat(window.count(Query.tagged("order-1"), 0)).isZero();
        assertThat(window.balance("seat:1", List.of("Sold"), List.of(), 0)).isEqualTo(1);
        assertThat(lookUp(window, "seat:1")).isEqualTo(new Committed(Position.of(2), Position.of(2), true));
    }

    @Test
    void hashesAloneClearNearlyEveryBuyerWhoseSeatNobodyHasTouchedSince() {
        Window window = window(1000, 0, 1000);
        for (int seat = 1; seat <= 100; seat++) window.add(sale("seat:" + seat, "order-" + seat), 0);

        // The hash is drawn anew in each process, so a rare pair may share one.
        assertThat(IntStream.rangeClosed(101, 200).filter(seat -> mayRival(window, "seat:" + seat, 0)))
                .hasSizeLessThan(50);
        assertThat(IntStream.rangeClosed(1, 99).filter(seat -> mayRival(window, "seat:" + seat, seat)))
                .hasSizeLessThan(50);
    }

    @Test
    void aSizeIsSharedOutInProportionAndMustHoldOneName() {
        assertThat(WindowSize.of(1024)).isEqualTo(new WindowSize(64, 256, 1024));
        assertThatIllegalArgumentException().isThrownBy(() -> new WindowSize(0, 0, 1));
        assertThatIllegalArgumentException().isThrownBy(() -> new WindowSize(1, -1, 1));
        assertThatIllegalArgumentException().isThrownBy(() -> new WindowSize(1, 0, 0));
    }

    private static int salesThatFit(Window window, String seat) {
        int sales = 0;
        for (; window.hasRoom() && sales < 1000; sales++) window.add(sale(seat, "order-" + window.tip()), 0);
        return sales;
    }

    private static Window window(int slice, int keep, int most) {
        return new Window(0, 0, new WindowSize(slice, keep, most), ~0);
    }

    private static FlatGroup sale(String seat, String key) {
        return flat(Append.of(Event.of("Sold", seat)).withKey(key));
    }

    private static @Nullable AppendResult lookUp(Window window, String key) {
        FlatGroup sale = sale("seat:1", key);
        return window.lookUp(sale, sale.key(0), 0, 0);
    }

    private static boolean mayRival(Window window, String seat, long after) {
        FlatGroup sale = flat(Append.of(Event.of("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat))));
        return window.mayMatch(sale, sale.query(sale.firstClause(0)), after);
    }
}
