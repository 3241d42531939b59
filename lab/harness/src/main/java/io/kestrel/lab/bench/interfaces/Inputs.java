package io.kestrel.lab.bench.interfaces;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.Zipf;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Draws events and keys from the seed. For one thread. */
final class Inputs {
    private static final int KEYS = 100_000;

    /** Events that were stored beforehand under a tag that nothing else gets. */
    record History(String tag, int events, String digest, String digestOfData) {}

    private final Size size;
    private final double scale;
    private final SplittableRandom random;
    private final Payloads payloads;
    private final Zipf keys = new Zipf(KEYS);
    private final List<History> histories = new ArrayList<>();
    private final Zipf demand;

    Inputs(Size size, long seed, double scale) {
        this.size = size;
        this.scale = scale;
        random = new SplittableRandom(seed + size.ordinal());
        payloads = new Payloads(random.nextLong(), size.meanDataBytes);
        demand = new Zipf(historyCount());
    }

    Size size() {
        return size;
    }

    void storeHistories(KestrelClient client, Ledger ledger) {
        for (int number = 0; number < historyCount(); number++) {
            String tag = "history:" + number;
            List<StoredEvent> stored = new ArrayList<>();
            int length = around(scaled(size.meanHistoryEvents));
            while (stored.size() < length) {
                List<Event> events =
                        events(Math.min(size.meanHistoryEvents / 20 + 10, length - stored.size()), "Noted", tag);
                stored.addAll(store(events, client, ledger));
            }
            histories.add(new History(tag, length, Digest.of(stored), Digest.ofData(Digest.withoutPositions(stored))));
        }
    }

    static List<StoredEvent> store(List<Event> events, KestrelClient client, Ledger ledger) {
        AppendResult answer = client.append(Append.of(events));
        if (!(answer instanceof AppendResult.Committed committed))
            throw new ClusterException("The events to read could not be stored: " + answer);
        ledger.acknowledged(committed, events);
        return Digest.placed(events, committed.last().value());
    }

    int seatsOfAMap() {
        return scaled(size == Size.LARGE ? 60_000 : 100);
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A few are far more wanted than the rest. */
    History history() {
        return histories.get(demand.next(random));
    }

    /** Likewise. */
    String skewedTag(String kind) {
        return kind + ":" + keys.next(random);
    }

    /** The events of one append. */
    List<Event> append(String tag) {
        return events(around(scaled(size.meanAppendEvents)), "Noted", tag);
    }

    Event event(String type, String tag) {
        List<String> tags = new ArrayList<>(List.of(tag));
        while (tags.size() < size.tagsPerEvent) tags.add(skewedTag("größe" + tags.size()));
        // Text that is not ASCII, or that JSON must escape, takes a slower path in most languages.
        String data = payloads.next(random).asText() + (size == Size.LARGE ? "\n座席 Zoë" : "");
        return Event.of(type, tags, Data.of(data)).withId(new UUID(random.nextLong(), random.nextLong()));
    }

    /** Until the next arrival of a Poisson process. */
    double gapSeconds(double perSecond) {
        return random.nextExponential() / perSecond;
    }

    int mostCalls() {
        return Math.max(size.callers, (int) (size.mostCalls * scale));
    }

    private List<Event> events(int count, String type, String tag) {
        return Stream.generate(() -> event(type, tag)).limit(count).toList();
    }

    private int historyCount() {
        return scaled(size.histories);
    }

    /** What is small already stays as it is. */
    private int scaled(int number) {
        return Math.max(Math.min(number, 10), (int) (number * scale));
    }

    private int around(int mean) {
        return random.nextInt(mean - mean / 2, mean + mean / 2 + 1);
    }
}
