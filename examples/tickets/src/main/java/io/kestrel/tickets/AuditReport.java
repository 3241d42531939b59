package io.kestrel.tickets;

import io.kestrel.model.Position;
import java.util.List;
import java.util.Map;

/**
 * What an {@link Audit} found.
 *
 * @param seatsHeld held and not yet paid for, at the end
 * @param seatsSold paid for and not refunded, at the end
 * @param promoUses live uses of each code, at the end
 * @param violationCount all of them; {@code violations} describes the first few
 */
public record AuditReport(
        long events,
        Position through,
        long seatsHeld,
        long seatsSold,
        Map<String, Long> promoUses,
        long violationCount,
        List<String> violations) {
    public boolean ok() {
        return violationCount == 0;
    }
}
