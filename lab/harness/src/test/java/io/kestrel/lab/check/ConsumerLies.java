package io.kestrel.lab.check;

import static io.kestrel.lab.check.Script.SEAT;

import io.kestrel.lab.check.CheckerTest.Lie;
import java.util.List;
import java.util.stream.Stream;

/** Histories of a consumer that takes the sound script's two sales, in order by seat. */
final class ConsumerLies {
    private static final String NAME = "mail";

    private ConsumerLies() {}

    static void tellTheTruth(Script s) {
        Fact.Received stale = receive(s, 1);
        Fact.Received again = receive(s, 1);
        redeem(s, stale, Fact.Redeemed.NO);
        redeem(s, again, Fact.Redeemed.YES);
        redeem(s, receive(s, 2), Fact.Redeemed.YES);
        settleThrough(s, 2);
    }

    static Stream<Lie> all() {
        return Stream.of(
                new Lie(Promise.CONSUMERS_SKIP_NOTHING, "a message that never went out", s -> {
                    redeem(s, receive(s, 2), Fact.Redeemed.YES);
                    settleThrough(s, 2);
                }),
                new Lie(Promise.CONSUMERS_SKIP_NOTHING, "a delivery taken for an acknowledgement", s -> {
                    receive(s, 1);
                    settleThrough(s, 1);
                }),
                new Lie(Promise.CONSUMERS_KEEP_ORDER, "two messages on one key at once", s -> {
                    Fact.Received first = receive(s, 1);
                    receive(s, 2);
                    redeem(s, first, Fact.Redeemed.YES);
                    settleThrough(s, 1);
                }),
                new Lie(Promise.STALE_RECEIPTS_ARE_DECLINED, "a receipt outlives the next delivery", s -> {
                    Fact.Received stale = receive(s, 1);
                    receive(s, 1);
                    redeem(s, stale, Fact.Redeemed.YES);
                    settleThrough(s, 1);
                }),
                new Lie(Promise.STALE_RECEIPTS_ARE_DECLINED, "a receipt outlives its nack", s -> {
                    Fact.Received only = receive(s, 1);
                    redeem(s, only, Fact.Redeemed.GIVEN_BACK);
                    redeem(s, only, Fact.Redeemed.YES);
                    settleThrough(s, 1);
                }),
                new Lie(Promise.ACKNOWLEDGED_ONCE, "a receipt is accepted twice", s -> {
                    Fact.Received only = receive(s, 1);
                    redeem(s, only, Fact.Redeemed.YES);
                    redeem(s, only, Fact.Redeemed.YES);
                    settleThrough(s, 1);
                }));
    }

    private static Fact.Received receive(Script s, long position) {
        var received = new Fact.Received(s.call(), NAME, "receipt-" + s.now(), List.of("seat"), s.seen(position));
        s.add(received);
        return received;
    }

    private static void redeem(Script s, Fact.Received message, Fact.Redeemed outcome) {
        long position = message.events().positions()[0];
        s.add(new Fact.Acknowledgement(s.call(), NAME, position, message.receipt(), false, outcome));
    }

    private static void settleThrough(Script s, long position) {
        s.add(new Fact.Consumed(NAME, SEAT, 0, position));
    }
}
