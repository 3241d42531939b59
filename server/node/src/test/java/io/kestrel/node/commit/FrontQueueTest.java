package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Group;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FrontQueueTest {
    private static final long WEIGHT = of(0, 0).weightBytes;
    private static final long ROOMY = Long.MAX_VALUE;
    private static final long MILLISECOND = 1_000_000;

    private final FrontQueue waiting = new FrontQueue();

    @Test
    void aFewLeaveInOrderOfArrival() {
        List<PendingAppend> few = List.of(add(1, 0), add(1, 0), add(2, 0), add(1, 0));

        assertThat(waiting.take(ROOMY, 0)).isEqualTo(few);
        assertThat(waiting.isEmpty()).isTrue();
    }

    @Test
    void noneLeavesWithoutRoomAndABundleEndsAtItsWeight() {
        for (int i = 0; i < 10; i++) add(i, 0);

        assertThat(waiting.take(0, 0)).isEmpty();
        assertThat(waiting.take(3 * WEIGHT, 0)).hasSize(3);
        assertThat(waiting.take(ROOMY, 0)).hasSize(7);
    }

    @Test
    void aModestClientPassesOneWithMuchOfTheQueue() {
        for (int i = 0; i < 10_000; i++) add(1, 0);
        PendingAppend modest = add(2, 0);

        assertThat(waiting.take(8 * WEIGHT, 0)).contains(modest);
    }

    @Test
    void aBurstIsServedInFullHoweverLongThatTakes() {
        for (int i = 0; i < 1000; i++) add(1, 0);

        int served = 0;
        for (long now = 0; !waiting.isEmpty(); now += 10 * MILLISECOND)
            served += waiting.take(4 * WEIGHT, now).size();

        assertThat(served).isEqualTo(1000);
    }

    @Test
    void aLastingExcessIsRefusedWithATimeToRetryAndOnlyOfThoseWhoCauseIt() {
        List<PendingAppend> greedy = new ArrayList<>();
        List<PendingAppend> modest = new ArrayList<>();
        for (long now = 0; now < 3000 * MILLISECOND; now += MILLISECOND) {
            for (int i = 0; i < 20; i++) greedy.add(add(1, now));
            modest.add(add(2, now));
            waiting.take(8 * WEIGHT, now);
        }

        assertThat(modest).noneMatch(PendingAppend::isAnswered);
        assertThat(greedy.stream()
                        .filter(PendingAppend::isAnswered)
                        .map(shed -> shed.answer.join().getFirst()))
                .hasSizeGreaterThan(greedy.size() / 2)
                .containsOnly(Unavailable.overloaded().asRefusal());
    }

    @Test
    void whatHasExpiredIsRefusedUnresolved() {
        PendingAppend queued = add(1, 0);
        waiting.take(0, 0);
        PendingAppend arrived = add(1, 0);

        assertThat(waiting.take(ROOMY, 60_000 * MILLISECOND)).isEmpty();
        assertThat(List.of(queued, arrived))
                .allMatch(late ->
                        late.answer.join().equals(List.of(Unavailable.timedOut().asRefusal())));
    }

    @Test
    void whatWaitsStaysChargedUntilItLeaves() {
        var memory = new MemoryAccount(1 << 20, 0);
        Charge charge = Objects.requireNonNull(memory.newGroup(false).newShare().tryCharge(1000));
        PendingAppend pending = add(1, 0);
        pending.caller = pending.caller.holding(charge);
        waiting.take(0, 0);

        pending.giveUp(Unavailable.timedOut());
        charge.release();
        assertThat(memory.usedBytes()).isEqualTo(1000);

        waiting.refuseAll();
        assertThat(memory.usedBytes()).isZero();
    }

    private PendingAppend add(long client, long nowNanos) {
        PendingAppend pending = of(client, nowNanos);
        waiting.add(pending);
        return pending;
    }

    private static PendingAppend of(long client, long nowNanos) {
        var caller = new Caller(client, nowNanos + 30_000 * MILLISECOND);
        return new PendingAppend(FlatGroup.of(Group.abandoning("key")), caller, nowNanos);
    }
}
