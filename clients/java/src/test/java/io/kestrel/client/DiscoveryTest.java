package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Ancestor.Followers;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which cluster a new client goes to. */
class DiscoveryTest {
    private final FakeCluster own = new FakeCluster(1);
    private final FakeCluster other = new FakeCluster(1);
    private final FakeNode mine = own.nodes.get(0);
    private final FakeNode stranger = other.nodes.get(0);
    private final String both = stranger.address + "," + mine.address;

    @AfterEach
    void stop() {
        own.close();
        other.close();
        assertThat(other.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodesOfTwoClustersInOneListAreAnError(boolean ownIsReady) {
        mine.ready = ownIsReady;
        KestrelClient client = connect(both);

        assertThat(sell(client))
                .isInstanceOfSatisfying(
                        Invalid.class,
                        invalid -> assertThat(invalid.message())
                                .contains(own.history + "@" + mine.address, other.history + "@" + stranger.address));
        assertThatThrownBy(() -> client.subscribe(Query.ALL, Position.START).next(PATIENCE))
                .isInstanceOf(InvalidRequestException.class);
        assertThatThrownBy(client::status).isInstanceOf(InvalidRequestException.class);
        assertThatThrownBy(client.admin()::vouch).isInstanceOf(InvalidRequestException.class);
        assertThat(own.requests).isEmpty();
    }

    /** Each client begins at an address that it picks at random. */
    @Test
    void aChangeThatWasNeverSentIsNotInDoubt() {
        for (int i = 0; i < 30; i++) {
            Admin admin = connect("127.0.0.1:1," + both).admin();
            assertThatThrownBy(() -> admin.removeRule("one-holder")).isInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void aListThatNamesItsClusterPassesOverAStranger() {
        assertThat(sell(connect(own.history + "@" + both))).isInstanceOf(Committed.class);
        assertThat(connect(own.history + "@" + both).status().history()).isEqualTo(own.history);
    }

    @Test
    void aNamedClusterThatIsDownIsNotReplacedByAStranger() {
        mine.ready = false;
        assertThat(sell(connect(own.history + "@" + both).withTimeout(Duration.ofMillis(500))))
                .isNotInstanceOfAny(Committed.class, Invalid.class);

        mine.kill();
        assertThat(sell(connect(own.history + "@" + both)))
                .isInstanceOfSatisfying(
                        Invalid.class, invalid -> assertThat(invalid.kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
    }

    @Test
    void aNameOutlastsAVouchAndALossButDoesNotPassToARehearsal() {
        for (Followers followers : List.of(Followers.EVERYONE, Followers.READERS, Followers.NOBODY)) {
            String list = own.history + "@" + mine.address;
            own.fork(own.log.head(), followers);

            assertThat(sell(connect(list)))
                    .isInstanceOf(followers == Followers.NOBODY ? Invalid.class : Committed.class);
        }
    }

    @Test
    void aHistoryOfAnotherClusterDoesNotOverruleTheName() {
        KestrelClient client = KestrelClient.builder(List.of(own.history + "@" + both))
                .history(other.history)
                .runtime(own.runtime)
                .timeout(PATIENCE)
                .build();

        assertThat(sell(client)).isInstanceOf(Invalid.class);
    }

    /** Which of the two is meant, and whether the other is paused or stopped, the client cannot tell. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void severalAddressesNeedTheIdThoughOnlyOneAnswers(boolean isPaused) {
        if (isPaused) mine.frozen = true;
        else mine.kill();

        assertThat(sell(connect(both)))
                .isInstanceOfSatisfying(
                        Invalid.class,
                        invalid -> assertThat(invalid.message())
                                .endsWith("answers at " + stranger.address + ", give " + other.history + "@" + both));
    }

    @Test
    void oneAddressNeedsNoIdThoughItIsGivenTwice() {
        assertThat(sell(connect(mine.address + "," + mine.address))).isInstanceOf(Committed.class);
    }

    @Test
    void aListThatCannotBeMeantIsRefusedAtOnce() {
        for (String list : List.of(
                "prod@" + both,
                "@" + both,
                own.history + "@",
                both + ",",
                own.history + "@" + mine.address + "," + UUID.randomUUID() + "@" + stranger.address))
            assertThatIllegalArgumentException().isThrownBy(() -> connect(list));
    }

    private KestrelClient connect(String list) {
        return KestrelClient.builder(List.of(list))
                .runtime(own.runtime)
                .timeout(PATIENCE)
                .build();
    }

    private static AppendResult sell(KestrelClient client) {
        return client.append(Append.of(Event.of("Sold")));
    }
}
