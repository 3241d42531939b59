package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A guard that is given later adds to the earlier ones. */
class GuardsTest {
    private static final Append SALE = Append.of(Event.of("Sold", "seat:A1", "fan:ada"));
    private static final FollowUp RELEASE = FollowUp.after(Duration.ofMinutes(5), Event.of("Released"));
    private static final Limit SIX = Limit.atMost(6, Query.typeAndTags("Sold", "fan:ada"));

    @Test
    @SuppressWarnings("NullAway")
    void aNullIsRefusedWhereTheRequestIsMade() {
        assertThatNullPointerException()
                .isThrownBy(() -> Clause.noneAfter(Query.ALL, null))
                .withMessage("after");
        assertThatNullPointerException().isThrownBy(() -> Clause.noneEver(null)).withMessage("query");
        assertThatNullPointerException()
                .isThrownBy(() -> Selection.events(Query.ALL).after(null))
                .withMessage("after");
        assertThatNullPointerException()
                .isThrownBy(() -> Consistency.atLeast(null))
                .withMessage("position");
    }

    @Test
    void clausesAddUpInOrder() {
        Clause unsold = Clause.noneEver(Query.tagged("seat:A1"));
        Clause known = Clause.noneEver(Query.ofTypes("Forgotten"));

        assertThat(SALE.onlyIf(unsold).onlyIf(known).onlyIf(Condition.NONE).condition())
                .isEqualTo(Condition.of(unsold, known));
    }

    @Test
    void limitsAddUpInOrder() {
        Limit house = Limit.atMost(10_000, Query.ofTypes("Sold"));

        assertThat(SALE.within(SIX).within(house).within(List.of()).limits()).containsExactly(SIX, house);
    }

    @Test
    void aFollowUpIsDroppedByEachUnless() {
        FollowUp release = RELEASE.unless(Query.ofTypes("Paid")).unless(Query.ofTypes("Cancelled"));

        assertThat(release.unless()).isEqualTo(Query.ofTypes("Paid").or(Query.ofTypes("Cancelled")));
        assertThat(RELEASE.unless(Query.ALL).unless(Query.ofTypes("Paid")).unless())
                .isEqualTo(Query.ALL);
    }

    @Test
    void anUnlessCountsTowardsTheSizeOfItsAppendButNotInAnImport() {
        FollowUp wide = RELEASE.unless(new Query(IntStream.range(0, 1000)
                .mapToObj(item -> new Query.Item(
                        List.of(),
                        IntStream.range(0, 9)
                                .mapToObj(tag -> "%01000d".formatted(tag))
                                .toList()))
                .toList()));

        Limits.validate(wide);
        assertThatThrownBy(() -> Limits.validate(SALE.followedBy(wide))).hasMessageStartingWith("followUp.unless");
    }

    @Test
    void theEarliestDeadlineHolds() {
        Instant early = Instant.ofEpochSecond(1);
        Instant late = Instant.ofEpochSecond(2);

        assertThat(List.of(
                        SALE.notAfter(early).notAfter(late),
                        SALE.notAfter(late).notAfter(early),
                        SALE.notAfter(early).with(AppendExtras.NONE.withFollowUp(RELEASE))))
                .allMatch(sale -> early.equals(sale.extras().notAfter()));
    }

    @Test
    void aSecondFollowUpOrReceiptIsRefused() {
        Append held = SALE.followedBy(RELEASE).acknowledging(new Receipt("mail", "1"));

        assertThatIllegalStateException().isThrownBy(() -> held.followedBy(RELEASE));
        assertThatIllegalStateException().isThrownBy(() -> held.acknowledging(new Receipt("mail", "2")));
        assertThat(held.acknowledging(new Receipt("mail", "1"))).isEqualTo(held);
    }

    @Test
    @SuppressWarnings("NullAway")
    void aNullDoesNotPassForNoGuard() {
        assertThatNullPointerException().isThrownBy(() -> SALE.notAfter(null));
        assertThatNullPointerException().isThrownBy(() -> SALE.followedBy(null));
    }

    @Test
    void whatIsGivenBackAddsUp() {
        Limit limit = SIX.less(Query.ofTypes("Refunded")).less(Query.ofTypes("Released"));
        Rule rule = Rule.onPrefix("six", "fan:", 6, "Sold").less("Refunded").less("Released");

        assertThat(limit.change(List.of(Event.of("Refunded"), Event.of("Released"), Event.of("Noted"))))
                .isEqualTo(-2);
        assertThat(rule.returned()).containsExactly("Refunded", "Released");
    }
}
