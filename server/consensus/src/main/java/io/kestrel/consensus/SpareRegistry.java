package io.kestrel.consensus;

import io.kestrel.consensus.core.Spare;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The spares that have called this voter. They are in no membership, so it lives in memory. Thread-safe. */
final class SpareRegistry {
    /** A spare calls twice a second. */
    private static final long PRESENT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** After that, it is taken to have been stopped on purpose. */
    private static final long MISSED_NANOS = TimeUnit.HOURS.toNanos(1);

    private static final int MOST = 64;

    /** @param objection why it cannot become a voter, or null */
    record Offer(Spare spare, @Nullable String objection, long heardNanos) {}

    private final LongSupplier clock;

    /** By id. The one that has been silent longest comes first. */
    private final SequencedMap<String, Offer> offers = new LinkedHashMap<>();

    SpareRegistry(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized void note(Spare spare, @Nullable String objection) {
        String address = spare.member().peerAddress();
        offers.values().removeIf(earlier -> earlier.spare.member().peerAddress().equals(address));
        offers.putLast(spare.id(), new Offer(spare, objection, clock.getAsLong()));
        if (offers.size() > MOST) offers.pollFirstEntry();
    }

    /** With those that have fallen silent. */
    synchronized List<Offer> all() {
        offers.values().removeIf(offer -> clock.getAsLong() - offer.heardNanos > MISSED_NANOS);
        return List.copyOf(offers.values());
    }

    boolean isPresent(Offer offer) {
        return clock.getAsLong() - offer.heardNanos <= PRESENT_NANOS;
    }

    List<Spare> usable() {
        return all().stream()
                .filter(offer -> isPresent(offer) && offer.objection == null)
                .map(Offer::spare)
                .toList();
    }

    /** Null unless a spare is at that address now. */
    @Nullable
    Offer presentAt(String address) {
        return all().stream()
                .filter(offer ->
                        isPresent(offer) && offer.spare.member().peerAddress().equals(address))
                .findAny()
                .orElse(null);
    }
}
