package io.kestrel.lab.bench.onsale;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the log in order, and holds each release against its hold: nothing else has happened to the seat, its tags and data are the
 * hold's, and it is not early. It then enters the release in the ledger, since no client was told of it.
 */
final class ExpiryAudit implements Consumer<StoredEvent> {
    private record Hold(long timestampMillis, int content) {}

    private final Ledger ledger;
    private final Duration holdTime;
    private final ExpiryBurst burst;
    private final long measuredFromMillis;
    private final Map<String, Hold> bySeat = new HashMap<>();

    /** Of those that fell due from then on, and before the burst. */
    final Waits lag = new Waits();

    long burstEndMillis;

    ExpiryAudit(Ledger ledger, Duration holdTime, ExpiryBurst burst, long measuredFromMillis) {
        this.ledger = ledger;
        this.holdTime = holdTime;
        this.burst = burst;
        this.measuredFromMillis = measuredFromMillis;
    }

    @Override
    public void accept(StoredEvent stored) {
        String seat = stored.event().tags().getFirst();
        switch (stored.event().type()) {
            case TicketEvents.HELD -> bySeat.put(seat, new Hold(stored.timestampMillis(), contentOf(stored.event())));
            case TicketEvents.RELEASED -> release(seat, stored);
            default -> bySeat.remove(seat);
        }
    }

    void finish() {
        if (!bySeat.isEmpty())
            ledger.wrongAnswer(bySeat.size() + " seats are still held, such as "
                    + bySeat.keySet().iterator().next());
    }

    private void release(String seat, StoredEvent release) {
        if (!(bySeat.remove(seat) instanceof Hold hold) || hold.content != contentOf(release.event())) {
            ledger.wrongAnswer("the release at " + release.position() + " follows no hold like it");
            return;
        }
        OptionalLong ofBurst = burst.holdMillisOf(release.event());
        long dueMillis = hold.timestampMillis + ofBurst.orElse(holdTime.toMillis());
        long lagMillis = release.timestampMillis() - dueMillis;
        if (lagMillis < 0)
            ledger.wrongAnswer("the release at " + release.position() + " is " + -lagMillis + " ms early");
        else if (ofBurst.isPresent()) burstEndMillis = release.timestampMillis();
        else if (release.lastOfAppend() && dueMillis >= measuredFromMillis && dueMillis < burst.dueMillis)
            lag.answered(TimeUnit.MILLISECONDS.toNanos(lagMillis));
        ledger.acknowledged(
                new AppendResult.Committed(release.position(), release.position(), false), List.of(release.event()));
    }

    private static int contentOf(Event event) {
        return 31 * event.tags().hashCode() + event.data().hashCode();
    }
}
