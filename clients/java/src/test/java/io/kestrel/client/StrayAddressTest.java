package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client's own cluster refuses everything, as with no leader, and one of its addresses has another history. */
class StrayAddressTest {
    private final FakeCluster own = new FakeCluster(3);
    private final FakeCluster other = new FakeCluster(1);
    private final FakeNode stray = other.nodes.get(0);

    @BeforeEach
    void loseTheLeader() {
        own.nodes.forEach(node -> node.ready = false);
    }

    @AfterEach
    void stop() {
        own.close();
        other.close();
    }

    @Test
    void anAppendWaitsForItsOwnCluster() {
        try (KestrelClient client = connect(own.nodes.get(0), stray)) {
            assertThat(afterAskingOf(stray, () -> client.append(Append.of(Event.of("Sold")))))
                    .succeedsWithin(PATIENCE)
                    .isInstanceOf(AppendResult.Committed.class);
        }
    }

    @Test
    void aSubscriptionWaitsForItsOwnCluster() {
        own.log.append(Group.of(Append.of(Event.of("Sold"))));
        try (KestrelClient client = connect(own.nodes.get(0), stray);
                Subscription all = client.subscribe(Query.ALL, Position.START)) {
            assertThat(afterAskingOf(stray, () -> all.next(PATIENCE))).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aReadWaitsThoughOneOfTheClustersMachinesNowServesAnother() {
        FakeNode reused = own.nodes.get(2);
        reused.oldHistory = UUID.randomUUID();
        reused.ready = true;
        try (KestrelClient client = connect(own.nodes.get(0), own.nodes.get(1), reused)) {
            assertThat(afterAskingOf(reused, () -> client.read(Read.of()))).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void oneVoterThatARestoreHasLeftBehindDoesNotHideIt() {
        UUID restored = UUID.randomUUID();
        for (FakeNode node : own.nodes.subList(0, 2)) {
            node.oldHistory = restored;
            node.ready = true;
        }
        try (KestrelClient client = connect(own.nodes.get(0), own.nodes.get(2))) {
            assertThatThrownBy(() -> client.read(Read.of())).isInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void shortAndRareCallsNoticeARestoreBesideAMachineThatIsLostButOnlyUntilItReturns() throws InterruptedException {
        FakeNode lost = own.nodes.get(0);
        lost.frozen = true;
        try (KestrelClient client = KestrelClient.builder(List.of(stray.address, lost.address))
                .history(own.history)
                .timeout(Duration.ofMillis(500))
                .build()) {
            if (!noticesTheRestore(client)) {
                // The first call's verdict on the lost machine comes, and grows old.
                Thread.sleep(3_000);
                assertThat(noticesTheRestore(client)).isTrue();
            }

            lost.frozen = false;
            FakeCluster.await(() -> {
                long before = stray.otherHistories.get();
                return !noticesTheRestore(client) && stray.otherHistories.get() > before + 1;
            });
        }
    }

    private static boolean noticesTheRestore(KestrelClient client) {
        return catchThrowable(() -> client.read(Read.of())) instanceof InvalidRequestException;
    }

    /** Begins the call, and lets the cluster serve once the call has been to the other history. */
    private <T> Future<T> afterAskingOf(FakeNode foreign, Callable<T> call) {
        FutureTask<T> answer = new FutureTask<>(call);
        new Thread(answer).start();
        FakeCluster.await(() -> foreign.otherHistories.get() > 0);
        own.nodes.forEach(node -> node.ready = true);
        return answer;
    }

    private KestrelClient connect(FakeNode... seeds) {
        List<String> addresses =
                List.of(seeds).stream().map(node -> node.address).toList();
        return KestrelClient.builder(addresses)
                .history(own.history)
                .timeout(PATIENCE)
                .build();
    }
}
