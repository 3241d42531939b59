package io.kestrel.lab.bench.audit;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Order;
import java.nio.charset.StandardCharsets;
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
    static long ofAllButSeat(String type, Order order, long ofPromo) {
        long sum = mix(ofData(order.data())) + mix(~(long) type.hashCode());
        return sum
                + mix(hash(Ledger.FAN.hashCode(), order.fan()))
                + mix(hash(Ledger.SHOW.hashCode(), order.show()))
                + ofPromo;
    }

    static long ofTag(String tag) {
        return mix(tag.hashCode());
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
        return ofData(new CRC32C(), data.sharedArray(), 0, data.size());
    }

    private static long ofData(CRC32C checksum, byte[] bytes, int offset, int length) {
        checksum.reset();
        checksum.update(bytes, offset, length);
        return (long) length << 32 | checksum.getValue();
    }

    /** Works out {@link #placed} from an event's parts. */
    static final class OfParts {
        private final CRC32C checksum = new CRC32C();
        private long sum;

        void type(byte[] bytes, int offset, int length) {
            sum += mix(~(long) hash(bytes, offset, length));
        }

        void tag(byte[] bytes, int offset, int length) {
            sum += mix(hash(bytes, offset, length));
        }

        void data(byte[] bytes, int offset, int length) {
            sum += mix(ofData(checksum, bytes, offset, length));
        }

        /** Also starts on the next event. */
        long placedAt(long position) {
            long placed = mix(mix(position) + finish(sum));
            sum = 0;
            return placed;
        }

        private static int hash(byte[] utf8, int offset, int length) {
            int hash = 0;
            for (int i = offset; i < offset + length; i++) {
                if (utf8[i] < 0) return new String(utf8, offset, length, StandardCharsets.UTF_8).hashCode();
                hash = 31 * hash + utf8[i];
            }
            return hash;
        }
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
