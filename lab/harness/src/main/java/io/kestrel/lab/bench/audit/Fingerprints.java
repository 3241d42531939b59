package io.kestrel.lab.bench.audit;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Order;
import java.util.zip.CRC32C;

/** Short stand-ins for events, so that a hundred million of them can be remembered. */
final class Fingerprints {
    private Fingerprints() {}

    /** Covers the type, the tags in any order, and the data. Never 0. */
    static int of(Event event) {
        long sum = mix(ofData(event.data())) + mix(~(long) event.type().hashCode());
        for (String tag : event.tags()) sum += mix(tag.hashCode());
        return finish(sum);
    }

    /** What the events of one step of an order have in common. It spares the load from making them a second time. */
    static long ofAllButSeat(String type, Order order) {
        long sum = mix(ofData(order.data())) + mix(~(long) type.hashCode());
        sum += mix(hash(Ledger.FAN.hashCode(), order.fan())) + mix(hash(Ledger.SHOW.hashCode(), order.show()));
        return order.promo() == null ? sum : sum + mix(hash(Ledger.PROMO.hashCode(), order.promo()));
    }

    /** The same as {@link #of} the event for this seat. */
    static int ofSeat(long allButSeat, Order order, int seat) {
        int show = hash(hash(Ledger.SEAT.hashCode(), order.show()), "/");
        return finish(allButSeat + mix(hash(show, order.seats().get(seat))));
    }

    /** The {@link String#hashCode} of a text with this hash, followed by {@code more}. */
    private static int hash(int soFar, String more) {
        int hash = soFar;
        for (int i = 0; i < more.length(); i++) hash = 31 * hash + more.charAt(i);
        return hash;
    }

    private static int finish(long sum) {
        int fingerprint = (int) mix(sum);
        return fingerprint == 0 ? 1 : fingerprint;
    }

    private static long ofData(Data data) {
        var checksum = new CRC32C();
        checksum.update(data.sharedArray());
        return (long) data.size() << 32 | checksum.getValue();
    }

    /** Adding these up gives a digest of a set of events and their positions. */
    static long placed(StoredEvent stored) {
        return mix(mix(stored.position().value()) + of(stored.event()));
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
