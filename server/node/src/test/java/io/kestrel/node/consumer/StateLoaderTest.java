package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class StateLoaderTest {
    /** The commit loop may take the dispatcher's changes whenever the loader lets go of the lock. */
    @Test
    void itReadsNoDeferralAgainBeforeTheIndexHasItsChangeWhoeverRecordedThat() throws ReflectiveOperationException {
        var world = new DispatcherSimulation(
                ConsumerDefinition.of("mail", Query.ALL).orderBy("fan:"), 4 << 20);
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        for (int i = 0; i < 20_000; i++) world.append(1, false, "fan:" + i % 200);
        for (int step = 0; step < 10; step++) world.feed(1000);
        world.propose();
        world.commitAll();
        world.changeToALeaderWith(8 << 10);
        field(StateLoader.class, "lock")
                .set(field(DispatcherSimulation.class, "loader").get(world), new ReentrantLock() {
                    @Override
                    public void unlock() {
                        if (world.dispatcher.hasUnrecordedDeferrals()) world.propose();
                        super.unlock();
                    }
                });
        for (int step = 0; step < 100; step++) {
            world.feed(1000);
            world.commitAll();
        }

        for (int round = 0; round < 10_000 && !world.unacknowledged.isEmpty(); round++) {
            for (int step = 0; step < 20; step++) world.feed(1000);
            world.deal(1000).forEach(dealt -> world.acknowledge(dealt.lease()));
            world.commitAll();
        }

        assertThat(world.unacknowledged).isEmpty();
    }

    @Test
    void wideMessagesInABacklogCostASmallerLeaderFewReadsForEachKey() {
        var world = new DispatcherSimulation(
                ConsumerDefinition.of("mail", Query.ALL).orderBy("k"), 16 << 20);
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        int keys = 0;
        for (int i = 0; i < 1500; i++) {
            List<String> tags = new ArrayList<>(List.of("k-show-" + i % 2));
            if (i > 600 && i % 45 == 0) while (tags.size() < 250) tags.add("k-seat-" + i + "-" + tags.size());
            keys += tags.size();
            world.append(1, false, tags.toArray(String[]::new));
        }
        world.workOff(_ -> false);
        world.propose();
        world.commitAll();

        world.hasSlowReads = true;
        world.changeToALeaderWith(256 << 10);
        world.workOff(_ -> true);

        assertThat(world.unacknowledged).isEmpty();
        assertThat(world.deferralsRead).isLessThan(50L * keys);
    }

    @Test
    void alsoIfTheyWaitForTheLastOfTheirKeys() {
        var world = new DispatcherSimulation(
                ConsumerDefinition.of("mail", Query.ALL).orderBy("k"), 16 << 20);
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        for (int i = 0; i < 2 * Dispatcher.LONGEST_LINE; i++) world.append(1, false, "k-show");
        int keys = 0;
        for (int booking = 0; booking < 4; booking++) {
            List<String> tags = new ArrayList<>();
            while (tags.size() < 500) tags.add("k-seat-" + tags.size() + "-" + booking);
            tags.add("k-show");
            keys += tags.size();
            world.append(1, false, tags.toArray(String[]::new));
        }
        world.workOff(_ -> false);
        world.propose();
        world.commitAll();

        world.changeToALeaderWith(256 << 10);
        world.workOff(_ -> true);

        assertThat(world.unacknowledged).isEmpty();
        assertThat(world.deferralsRead).isLessThan(50L * keys);
    }

    private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
