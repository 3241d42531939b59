package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SlowVoterChoiceTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

    @Test
    void aClientLeavesAHomeThatTheStatusNamesAndReturnsOnceItDoesNot() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            FakeNode home = cluster.nodes.get(1);

            cluster.slow = List.of("n1");
            // Each refresh pings it, and it answers that it is ready. It may get a call if the others are starved of a
            // core.
            var pingsAtItsLastCall = new AtomicInteger(home.pings.get());
            FakeCluster.await(() -> {
                cluster.nodes.forEach(node -> node.announcesMembers = true);
                if (!sellsElsewhere(client, home)) pingsAtItsLastCall.set(home.pings.get());
                return home.pings.get() > pingsAtItsLastCall.get() + 10;
            });

            cluster.slow = List.of();
            FakeCluster.await(() -> {
                cluster.nodes.forEach(node -> node.announcesMembers = true);
                return !sellsElsewhere(client, home);
            });
        }
    }

    @Test
    void slowCallsTakeAClientToAnotherZoneOnlyIfThatIsNear() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(0);

            assertThat(movesWithOthersAway(client, 30)).isFalse();
            assertThat(movesWithOthersAway(client, 2)).isTrue();
        }
    }

    @Test
    void aVoterThatWasLeftGetsItsClientBackOnlyWhenItsPingsAreQuickAndLaterEachTime() {
        var absence = new Absence();
        long tick = 0;
        for (int seconds : new int[] {5, 10, 20}) {
            absence.begin("own", tick);
            tick += Loop.ticksIn(1000 * seconds);
            assertThat(absence.mayReturn("own", MILLI, MILLI, tick - 10)).isFalse();
            assertThat(absence.mayReturn("own", 40 * MILLI, MILLI, tick)).isFalse();
            assertThat(absence.mayReturn("other", 40 * MILLI, MILLI, tick)).isTrue();
            assertThat(absence.mayReturn("own", 40 * MILLI, 30 * MILLI, tick)).isTrue();
        }
    }

    private static boolean sellsElsewhere(KestrelClient client, FakeNode node) {
        int before = node.appends.get();
        client.append(Append.of(Event.of("Sold")));
        return node.appends.get() == before;
    }

    private static boolean movesWithOthersAway(KestrelClient client, long millis) {
        return onItsLoop(client, members -> {
            Node before = members.home();
            members.all().forEach(node -> node.leastPingNanos = millis * MILLI);
            members.tryAnotherHome();
            return !Objects.equals(before, members.home());
        });
    }

    private static boolean onItsLoop(KestrelClient client, Function<Members, Boolean> work) {
        return CompletableFuture.supplyAsync(() -> work.apply(client.route.members), client.route.loop)
                .join();
    }
}
