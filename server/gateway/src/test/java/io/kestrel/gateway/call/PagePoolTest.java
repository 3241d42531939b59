package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Matches;
import io.kestrel.node.admission.MemoryAccount;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class PagePoolTest {
    private static final Matches PAGE = Matches.of(List.of(), false);

    /** That of a node with a heap of 60 MiB. */
    private final MemoryAccount memory = new MemoryAccount(20 << 20, 0);

    private final PagePool pages = new PagePool(memory.newGroup(false));

    @Test
    void onePageAtATimeIsReadThoughATokenHoldsAllThatItsRequestsAndItsStreamsMay() {
        fill(memory.newGroup(false));
        fill(memory.newGroup(false));
        long heldByTheToken = memory.usedBytes();

        try (PagePool.Slot first = impatientSlot();
                PagePool.Slot second = impatientSlot()) {
            first.read(() -> {
                assertThatThrownBy(() -> second.read(() -> PAGE)).isInstanceOf(CancellationException.class);
                return PAGE;
            });
            assertThat(second.read(() -> PAGE)).isSameAs(PAGE);
        }

        assertThat(memory.usedBytes()).isEqualTo(heldByTheToken);
    }

    /** It is asked whether its call goes on only once it has waited in vain. */
    private PagePool.Slot impatientSlot() {
        Runnable giveUp = () -> {
            throw new CancellationException("there was no room for a page");
        };
        return pages.open(giveUp, () -> {}, () -> {});
    }

    private static void fill(MemoryAccount.Group group) {
        while (group.newShare().tryCharge(16 << 10) != null) {}
    }
}
