package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.flat;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class SliceTest {
    private static final List<String> TAKEN = List.of("Held");
    private static final List<String> RETURNED = List.of("Released");

    @Test
    void onlyTheBalanceOfAHotTagTakesMemory() {
        var slice = new Slice(0, 0, new NameChains(16, ~0));
        for (int seat = 0; seat < 100; seat++) slice.add(flat(Append.of(Event.of("Held", "seat:" + seat, "show"))), 0);
        slice.add(flat(Append.of(Event.of("Released", "seat:0", "show"))), 0);

        for (int seat = 0; seat < 100; seat++)
            assertThat(slice.balance("seat:" + seat, TAKEN, RETURNED, 0)).isEqualTo(seat == 0 ? 0 : 1);
        for (int after = 0; after <= 100; after++)
            assertThat(slice.balance("show", TAKEN, RETURNED, after)).isEqualTo(99 - after);
        assertThat(slice.tagsAskedAbout()).isEqualTo(1);
    }
}
