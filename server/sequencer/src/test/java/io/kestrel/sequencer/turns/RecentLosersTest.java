package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import io.kestrel.sequencer.turns.RecentLosers.Entry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecentLosersTest {
    private static final Contest PROMO = Contest.over(new Query.Item(List.of(), List.of("promo:X")));
    private static final long THREE_SECONDS = TimeUnit.SECONDS.toNanos(3);

    private final RecentLosers losers = new RecentLosers(2);

    @Test
    void aRetryIsKnownByItsClientOrElseByItsSubject() {
        Entry ada = answered(new Sender(1, 10));
        Entry bob = answered(new Sender(2, 20));

        assertThat(losers.take(PROMO, new Sender(1, 11), 5)).isSameAs(ada);
        assertThat(losers.take(PROMO, new Sender(3, 20), 5)).isSameAs(bob);
    }

    @Test
    void ofOneClientsLosersEachIsKnownByItsSubjectAndTheNewestByTheClientAlone() {
        Entry first = answered(new Sender(1, 10));
        Entry second = answered(new Sender(1, 20));

        assertThat(losers.take(PROMO, new Sender(1, 10), 5)).isSameAs(first);
        assertThat(losers.take(PROMO, new Sender(1, 30), 5)).isSameAs(second);
    }

    @Test
    void aLoserIsRememberedForThreeSeconds() {
        Entry ada = answered(new Sender(1, 10));
        answered(new Sender(2, 20));

        assertThat(losers.take(PROMO, new Sender(1, 10), THREE_SECONDS)).isSameAs(ada);
        assertThat(losers.take(PROMO, new Sender(2, 20), THREE_SECONDS + 1)).isNull();
    }

    @Test
    void theOldestIsForgottenToMakeRoom() {
        answered(new Sender(1, 10));
        Entry bob = answered(new Sender(2, 20));
        answered(new Sender(3, 30));

        assertThat(losers.take(PROMO, new Sender(1, 10), 5)).isNull();
        assertThat(losers.take(PROMO, new Sender(2, 21), 5)).isSameAs(bob);
    }

    @Test
    void aLoserOfAnotherContestIsNeverTakenThoughTheHashesMeet() {
        Contest other = Contest.over(new Query.Item(List.of(), List.of("promo:Y")));
        answered(new Sender(other.id(), other.id()));

        assertThat(losers.take(other, new Sender(PROMO.id(), PROMO.id()), 5)).isNull();
    }

    private Entry answered(Sender sender) {
        Entry entry = new Entry(new Loss(PROMO, 1, sender), new Place(1, 1), 1, 0);
        losers.add(entry);
        return entry;
    }
}
