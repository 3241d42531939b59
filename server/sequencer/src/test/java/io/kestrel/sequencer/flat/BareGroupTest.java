package io.kestrel.sequencer.flat;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.direct.BareGroup;
import io.kestrel.protocol.direct.GroupBytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The second index must judge the very same keys, clauses and balances as the first. */
class BareGroupTest {
    private static final Query SOLD = Query.typeAndTags("Sold", "seat:é");

    @Test
    void onlyDataAndMetadataAreLeftOut() {
        // Lengths take one, two and three bytes.
        for (int dataBytes : List.of(0, 1, 127, 128, 20_000)) {
            UnaryOperator<Event> filled =
                    event -> event.withData("x".repeat(dataBytes)).withMetadata(Map.of("k", "v", "l", ""));

            ByteBuffer group = BareGroup.of(GroupBytes.of(group(filled)), false, 5000);
            ByteBuffer lone = BareGroup.of(bytesOf(sale(filled)), true, 5000);

            assertThat(group).isEqualTo(GroupBytes.of(group(event -> event)));
            assertThat(lone).isEqualTo(bytesOf(sale(event -> event)));
            assertThat(FlatGroup.read(group.array(), group.arrayOffset(), group.remaining(), false)
                            .members())
                    .isEqualTo(2);
        }
    }

    @Test
    void aGroupThatWouldStayLargeIsNotCopied() {
        ByteBuffer whole = GroupBytes.of(group(event -> event));

        assertThat(BareGroup.of(whole, false, whole.remaining() / 2)).isSameAs(whole);
    }

    private static ByteBuffer bytesOf(Append lone) {
        return ByteBuffer.wrap(ToWire.append(lone.withNeverSent(true)).toByteArray());
    }

    private static Group group(UnaryOperator<Event> fill) {
        return new Group(
                Condition.of(Clause.noneEver(Query.ALL)),
                List.of(sale(fill), sale(fill).withKey("other")));
    }

    private static Append sale(UnaryOperator<Event> fill) {
        Event sold = fill.apply(Event.of("Sold", "seat:é", "fan:" + "a".repeat(200))
                .withId(new UUID(1, 2))
                .withAmount("seat:é", 300));
        return Append.of(sold, fill.apply(Event.of("Seen")))
                .withKey("key")
                .onlyIf(new Clause(SOLD, Position.of(1L << 40), 2))
                .within(Limit.atMost(600, SOLD).summing())
                .askingForMissed()
                .notAfter(Instant.ofEpochSecond(1_800_000_000))
                .followedBy(FollowUp.after(Duration.ofMinutes(5), sold).unless(SOLD))
                .acknowledging(new Receipt("mail", "1-1"));
    }
}
