package io.kestrel.consensus;

import io.kestrel.consensus.SpareRegistry.Offer;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.core.SwapStatus;
import io.kestrel.model.Member;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Spares and swaps, for a voter's status. */
record SpareReport(VoterContext context, CoreDriver driver) {
    /** Those that clients may read from. */
    List<Member> ready() {
        return offers().filter(offer ->
                        context.spares().isPresent(offer) && offer.spare().state() == Spare.State.READY)
                .map(offer -> offer.spare().member())
                .toList();
    }

    /** Only while there is a spare that it keeps idle. */
    Stream<String> warnings() {
        if (offers().noneMatch(context.spares()::isPresent)
                || context.options().replaceAfter().isZero()) return Stream.empty();
        return Stream.ofNullable(driver.swapStatus().obstacle())
                .map(obstacle -> "No spare replaces a voter by itself: " + obstacle + ".");
    }

    Map<String, Object> details() {
        SwapStatus swaps = driver.swapStatus();
        Map<String, Long> silentSeconds = new TreeMap<>(swaps.silentNanos());
        silentSeconds.replaceAll((_, nanos) -> TimeUnit.NANOSECONDS.toSeconds(nanos));
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("nodes", offers().map(offer -> describe(offer, swaps)).toList());
        details.put("replaceAfterSeconds", context.options().replaceAfter().toSeconds());
        details.put("silentSeconds", silentSeconds);
        details.put("undeclaredDisks", swaps.undeclaredDisks());
        return details;
    }

    private Map<String, Object> describe(Offer offer, SwapStatus swaps) {
        Member member = offer.spare().member();
        Map<String, Object> one = new LinkedHashMap<>();
        one.put("id", member.id());
        one.put("state", stateOf(offer));
        one.put("peer", member.peerAddress());
        one.put("grpc", member.grpcAddress());
        if (!member.zone().isEmpty()) one.put("zone", member.zone());
        if (swaps.unfinished().get(member.id()) instanceof String replaced) one.put("replaces", replaced);
        if (offer.objection() instanceof String objection) one.put("problem", objection);
        return one;
    }

    private String stateOf(Offer offer) {
        if (!context.spares().isPresent(offer)) return "silent";
        if (offer.objection() != null) return "unusable";
        return offer.spare().state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /** Without those that have become voters. */
    private Stream<Offer> offers() {
        return context.spares().all().stream()
                .filter(offer -> !context.addresses().hasVoted(offer.spare().id())
                        || (offer.objection() != null && offer.spare().state() != Spare.State.JOINING))
                .sorted(Comparator.comparing(offer -> offer.spare().id()));
    }
}
