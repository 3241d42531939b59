package io.kestrel.consensus.peer;

import static io.kestrel.consensus.Eventually.result;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node that answers at an address goes by another one. */
class WrongPeerTest {
    private static final int ECHO = 20;

    private final String called = Ports.freeAddress();
    private final Map<String, String> voters = new ConcurrentHashMap<>(Map.of("n2", called, "n3", "n3:7000"));

    @AutoClose
    private final PeerNetwork n3 = open("n3", called);

    @AutoClose
    private final PeerNetwork n1 = open("n1", Ports.freeAddress());

    @BeforeEach
    void serve() {
        UUID history = UUID.randomUUID();
        n1.setHistory(history);
        n3.setHistory(history);
        n3.serve(ECHO, CompletableFuture::completedFuture);
    }

    @Test
    void anotherVoterAnswersNothingAndIsNotToldOfADeathEachTime() {
        var deaths = new AtomicInteger();
        n3.onControlLaneClosed(_ -> deaths.incrementAndGet());
        learnTheVoters();

        assertThat(Eventually.within(Duration.ofSeconds(1), this::answers)).isFalse();
        assertThat(n1.memberAt(called)).isNull();
        assertThat(deaths).hasValueLessThanOrEqualTo(1);
    }

    @Test
    void anOpenConnectionEndsAndTheAddressServesAgainOnceItIsThatVoters() {
        assertThat(Eventually.within(Eventually.LIMIT, this::answers)).isTrue();
        learnTheVoters();
        assertThat(Eventually.within(Duration.ofMillis(200), this::answers)).isFalse();

        voters.put("n3", called);

        assertThat(Eventually.within(Eventually.LIMIT, this::answers)).isTrue();
    }

    private void learnTheVoters() {
        n1.refuseAnswersWhere(new AddressBook(voters, Map.of())::isAnothers);
    }

    private boolean answers() {
        return result(n1.call(called, PeerNetwork.Lane.CONTROL, ECHO, new byte[1], Eventually.LIMIT)
                .handle((_, failure) -> failure == null));
    }

    private static PeerNetwork open(String id, String listenAddress) {
        return PeerNetwork.open(PeerOptions.of("test", new Member(id, id + ":7000", "", "", true), listenAddress));
    }
}
