package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Position;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnpinnedAppendsTest extends HttpAppendFixture {
    static final List<Ancestor> RESTORED_EMPTY = List.of(new Ancestor(
            UUID.randomUUID(),
            Ancestor.Cause.RESTORE,
            new Ancestor.ForkPoint(0, Position.START, ""),
            Position.START,
            Ancestor.Followers.READERS,
            true));

    @Test
    void aRestoreCountsThoughTheNodeLearnsOfItAfterItsFirstAppend() {
        append(SALE);
        store.ancestors = RESTORED_EMPTY;

        Answer answer = append(SALE.replace("'after':0", "'after':1").replace("order-17", "order-18"));

        assertThat(answer.toString()).contains("would pass over the event at 1");
    }

    @Test
    void theKeyIsJudgedFirst() {
        store.ancestors = RESTORED_EMPTY;
        append(SALE);

        Answer repeat = append(SALE.replace("'after':0", "'after':1"));

        assertThat(repeat.json().path("duplicate").asBoolean()).as("%s", repeat).isTrue();
        assertThat(store.events()).hasSize(1);
    }
}
