package io.kestrel.sequencer.pick;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.protocol.PoolWire;
import io.kestrel.sequencer.MemoryGrant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PoolStateTest {
    /** A view outlives the pick that it was made for, whose types may take megabytes. */
    @Test
    void aViewIsKeptUnderOnlyThoseTypesThatARuleCounts() {
        var rules =
                RuleSet.EMPTY.with(Rule.onPrefix("seats", "seat:", 1, "Held").less("Released"));
        byte[] bytes = PoolWire.toWire(new Pool("gig", "seats", List.of(List.of("seat:A1"))))
                .toByteArray();
        var pool = new PoolState(new PoolLayout(bytes, 2, rules, MemoryGrant.UNLIMITED));

        PoolState.View made = pool.makeView(Map.of("Held", 1, "Noted", 1));

        assertThat(pool.view(Map.of("Held", 1))).isSameAs(made);
        assertThat(pool.view(Map.of("Held", 1, "Priced", 2))).isSameAs(made);
        assertThat(pool.view(Map.of("Held", 2))).isNull();
        assertThat(pool.view(Map.of("Held", 1, "Released", 1))).isNull();
    }
}
