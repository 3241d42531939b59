package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What it costs the leader to work off a backlog on a few order keys, most of which is deferred. */
class HotKeysTest {
    private static final int MESSAGES = 10_000;

    private final DispatcherSimulation world =
            new DispatcherSimulation(ConsumerDefinition.of("mail", Query.ALL).orderBy("fan:"), 4 << 20);

    @Test
    void keysThatShareMessagesDoNotReadTheirBacklogsOverAndOver() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < MESSAGES; i++)
            world.append(
                    1,
                    false,
                    random.ints(i % 4 == 0 ? 2 : 1, 0, 10)
                            .distinct()
                            .mapToObj(fan -> "fan:" + fan)
                            .toArray(String[]::new));

        workOffABacklog();

        assertThat(world.messagesSearched).isBetween(MESSAGES / 2L, 4L * MESSAGES);
    }

    @Test
    void aKeyThatSharesNoneIsReadOnceAndInLongRuns() {
        for (int i = 0; i < MESSAGES; i++) world.append(1, false, "fan:1");

        workOffABacklog();

        assertThat(world.messagesSearched).isBetween(MESSAGES / 2L, MESSAGES * 11L / 10);
        assertThat(world.searches).isLessThan(MESSAGES / 20);
    }

    private void workOffABacklog() {
        for (int step = 0; step < MESSAGES / 1000; step++) world.feed(1000);
        assertThat(world.dispatcher.frontier()).isGreaterThanOrEqualTo(world.log.lastKey());
        world.workOff(_ -> true);
        assertThat(world.unacknowledged).isEmpty();
    }
}
