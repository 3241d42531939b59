package io.kestrel.lab.bench.audit;

import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.TicketEvents;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows the live tickets of the tags that refusals name, and finds the refusals that were not true. */
final class BalanceCheck {
    private static final class Balance {
        long live;
        long fullest;
    }

    private final Map<String, Balance> balances = new HashMap<>();
    private final Map<String, Long> expectedFullest;
    private final Queue<Claim> claims;
    private final Violations violations;

    BalanceCheck(Ledger ledger) {
        violations = ledger.violations();
        expectedFullest = ledger.expectedFullest();
        claims = ledger.claims().stream()
                .sorted(Comparator.comparingLong(Claim::position))
                .collect(Collectors.toCollection(ArrayDeque::new));
        Stream.concat(claims.stream().flatMap(claim -> claim.tags().stream()), expectedFullest.keySet().stream())
                .forEach(tag -> balances.computeIfAbsent(tag, _ -> new Balance()));
    }

    /** Takes every event of the run, in order. Before it, no tag of the run had a live ticket. */
    void accept(StoredEvent stored) {
        judgeThrough(stored.position().value() - 1);
        int change = switch (stored.event().type()) {
            case TicketEvents.HELD, TicketEvents.SOLD -> 1;
            case TicketEvents.RELEASED, TicketEvents.REFUNDED -> -1;
            default -> 0;
        };
        if (change == 0) return;
        for (String tag : stored.event().tags()) {
            Balance balance = balances.get(tag);
            if (balance == null) continue;
            balance.live += change;
            balance.fullest = Math.max(balance.fullest, balance.live);
        }
    }

    void finish(long head) {
        judgeThrough(head);
        for (Claim claim : claims)
            violations.add("a refusal rests on position " + claim.position() + ", but the log ends at " + head);
        expectedFullest.forEach((tag, expected) -> {
            long fullest = balanceOf(tag).fullest;
            if (fullest != expected)
                violations.add("%s had %s live at the fullest, not %s".formatted(tag, fullest, expected));
        });
    }

    private void judgeThrough(long position) {
        while (!claims.isEmpty() && claims.element().position() <= position) {
            Claim claim = claims.remove();
            if (claim.tags().stream().allMatch(tag -> balanceOf(tag).live <= claim.room())) {
                violations.add("a buyer was refused for %s at position %s, where there was room"
                        .formatted(claim.tags(), claim.position()));
            }
        }
    }

    private Balance balanceOf(String tag) {
        return Objects.requireNonNull(balances.get(tag));
    }
}
