package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Position;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnpinnedAppendsTest extends HttpAppendFixture {
    @Test
    void aRestoreCountsThoughTheNodeLearnsOfItAfterItsFirstAppend() {
        append(SALE);
        store.ancestors = List.of(new Ancestor(
                UUID.randomUUID(),
                Ancestor.Cause.RESTORE,
                new Ancestor.ForkPoint(0, Position.START, ""),
                Position.START,
                Ancestor.Followers.READERS,
                true));

        Answer answer = append(SALE.replace("'after':0", "'after':1").replace("order-17", "order-18"));

        assertThat(answer.toString()).contains("would pass over the event at 1");
    }
}
