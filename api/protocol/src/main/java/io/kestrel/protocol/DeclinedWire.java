package io.kestrel.protocol;

import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Position;
import io.kestrel.model.Settlement;
import java.time.Instant;

/** Maps the answers about declined follow-ups to the model and back. */
public final class DeclinedWire {
    private DeclinedWire() {}

    public static AdminWire.DeclinedFollowUps toWire(DeclinedFollowUps page) {
        var wire = AdminWire.DeclinedFollowUps.newBuilder()
                .setUnsettled(page.unsettled())
                .setUnlisted(page.unlisted());
        for (DeclinedFollowUps.Entry entry : page.followUps())
            wire.addFollowUpsBuilder()
                    .setPosition(entry.position().value())
                    .setDueMillis(entry.due().toEpochMilli())
                    .setReason(entry.reason())
                    .addAllTypes(entry.types())
                    .addAllTags(entry.tags());
        return wire.build();
    }

    public static DeclinedFollowUps fromWire(AdminWire.DeclinedFollowUps wire) {
        return new DeclinedFollowUps(
                wire.getFollowUpsList().stream()
                        .map(entry -> new DeclinedFollowUps.Entry(
                                Position.of(entry.getPosition()),
                                Instant.ofEpochMilli(entry.getDueMillis()),
                                entry.getReason(),
                                entry.getTypesList(),
                                entry.getTagsList()))
                        .toList(),
                wire.getUnsettled(),
                wire.getUnlisted());
    }

    public static AdminWire.Settlement toWire(Settlement settlement) {
        var wire = AdminWire.Settlement.newBuilder()
                .setOutcome(AdminWire.Settlement.Outcome.valueOf(
                        settlement.outcome().name()))
                .setDuplicate(settlement.duplicate())
                .setExplanation(settlement.explanation());
        for (Settlement.LaterEvents ofTag : settlement.later()) {
            var later = wire.addLaterBuilder().setTag(ofTag.tag()).setCount(ofTag.count());
            for (Settlement.LaterEvent event : ofTag.latest())
                later.addLatestBuilder().setPosition(event.position().value()).setType(event.type());
        }
        return wire.build();
    }

    public static Settlement fromWire(AdminWire.Settlement wire) {
        return new Settlement(
                Settlement.Outcome.valueOf(wire.getOutcome().name()),
                wire.getDuplicate(),
                wire.getExplanation(),
                wire.getLaterList().stream().map(DeclinedWire::fromWire).toList());
    }

    private static Settlement.LaterEvents fromWire(AdminWire.Settlement.LaterEvents wire) {
        return new Settlement.LaterEvents(
                wire.getTag(),
                wire.getCount(),
                wire.getLatestList().stream()
                        .map(event -> new Settlement.LaterEvent(Position.of(event.getPosition()), event.getType()))
                        .toList());
    }
}
