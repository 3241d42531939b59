package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Large appends must leave the way open for small ones. */
class LargeAppendsTest {
    private static final int MIB = 1 << 20;

    private final Deadlines deadlines = new Deadlines(NodeEnvironment.SYSTEM, _ -> {});
    private final BlockingQueue<PendingAppend> onward = new LinkedBlockingQueue<>();
    private final LargeAppendLimiter lane = new LargeAppendLimiter(MIB, deadlines, onward::add);

    @AfterEach
    void stop() {
        deadlines.close();
    }

    @Test
    void amongSmallOnesTheyGoOneAtATimeAndTheirClientsTakeTurns() throws InterruptedException {
        PendingAppend first = passAfterASmallOne(append(1, MIB));
        assertThat(onward.poll()).isSameAs(first);
        PendingAppend second = passAfterASmallOne(append(1, MIB));
        PendingAppend third = passAfterASmallOne(append(1, MIB));
        PendingAppend overdue = passAfterASmallOne(append(2, MIB));
        PendingAppend others = passAfterASmallOne(append(3, MIB));

        overdue.giveUp(Unavailable.timedOut());
        assertThat(overdue.answer.join()).singleElement().isInstanceOf(AppendResult.Refused.class);

        PendingAppend underWay = first;
        for (PendingAppend next : List.of(second, others, third)) {
            passASmallOne();
            underWay.complete(List.of());
            underWay = next;
            assertThat(onward.poll(60, TimeUnit.SECONDS)).isSameAs(next);
        }
    }

    @Test
    void oneWhoseConditionTakesLongToCountHoldsUpNoOther() throws InterruptedException {
        PendingAppend costly = passAfterASmallOne(append(1, MIB));
        assertThat(onward.poll()).isSameAs(costly);
        PendingAppend other = passAfterASmallOne(append(2, MIB));

        costly.moveTo(new AppendState.Counting());

        assertThat(onward.poll(60, TimeUnit.SECONDS)).isSameAs(other);
    }

    @Test
    void aloneTheyAreNotHeldBack() {
        for (int i = 0; i < 3; i++) lane.holds(append(1, MIB));
        assertThat(onward).hasSize(3);
    }

    private PendingAppend passAfterASmallOne(PendingAppend large) {
        passASmallOne();
        lane.holds(large);
        return large;
    }

    private void passASmallOne() {
        PendingAppend small = append(99, 100);
        assertThat(lane.holds(small)).isFalse();
        assertThat(onward).isEmpty();
    }

    private static PendingAppend append(long client, int bytes) {
        Append append = Append.of(Event.of("Poster").withData(Data.wrap(new byte[bytes])));
        return new PendingAppend(
                FlatGroup.of(Group.of(append)), Caller.within(client, Duration.ofMinutes(5)), System.nanoTime());
    }
}
