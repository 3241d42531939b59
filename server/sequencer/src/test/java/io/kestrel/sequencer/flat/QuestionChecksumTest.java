package io.kestrel.sequencer.flat;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.direct.BareGroup;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuestionChecksumTest {
    private static final Event SALE = Event.of("Sold", "seat:A1", "fan:ada");
    private static final Query SEAT = Query.tagged("seat:A1");

    @Test
    void itIsTheSameWithoutTheData() {
        FlatGroup whole = FlatGroup.of(Group.of(Append.of(SALE.withData("x".repeat(500)))
                .onlyIf(Clause.noneEver(SEAT))
                .within(Limit.atMost(4, Query.tagged("fan:ada")))));
        ByteBuffer bare = BareGroup.of(ByteBuffer.wrap(whole.bytes(), whole.offset(), whole.length()), false, 400);

        assertThat(bare.remaining()).isLessThan(400);
        assertThat(QuestionChecksum.of(FlatGroup.read(bare.array(), 0, bare.remaining(), false)))
                .isEqualTo(QuestionChecksum.of(whole));
    }

    @Test
    void everyOtherQuestionHasAnother() {
        Append sale = Append.of(SALE).withKey("order");

        assertThat(Stream.of(
                                sale,
                                sale.withKey("other"),
                                Append.of(Event.of("Held", "seat:A1", "fan:ada"))
                                        .withKey("order"),
                                Append.of(Event.of("Sold", "seat:A2", "fan:ada"))
                                        .withKey("order"),
                                sale.onlyIf(Clause.noneEver(SEAT)),
                                sale.onlyIf(Clause.noneEver(Query.tagged("seat:A2"))),
                                sale.onlyIf(Clause.noneAfter(SEAT, Position.of(7))),
                                sale.within(Limit.atMost(1, SEAT)),
                                sale.within(Limit.atMost(2, SEAT)),
                                sale.within(Limit.atMost(1, Query.tagged("fan:ada"))))
                        .map(append -> QuestionChecksum.of(FlatGroup.of(Group.of(append)))))
                .doesNotHaveDuplicates();
    }
}
