package io.kestrel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.StartupException;
import io.kestrel.node.api.PeerServices;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusCollectorTest {
    private static final int CALLERS = 1000;

    @Test
    void aCrowdSharesAFewSurveysOfWhichNoneBeganBeforeItsCallerAsked() throws IOException {
        try (var own = listen("n1");
                var slow = listen("n2")) {
            slow.serve(PeerServices.STATUS, _ -> new CompletableFuture<>());
            var surveys = new AtomicInteger();
            var collector = new StatusCollector(own, () -> status(surveys.incrementAndGet(), slow.self()));

            record Asked(int surveysBefore, CompletableFuture<List<NodeStatus>> answer) {}
            List<Asked> crowd = Stream.generate(() -> new Asked(surveys.get(), collector.ask()))
                    .limit(CALLERS)
                    .toList();

            for (Asked asked : crowd)
                assertThat(asked.answer().join().getFirst().term()).isGreaterThan(asked.surveysBefore());
            assertThat(surveys).hasValueLessThan(CALLERS / 10);
        }
    }

    private static NodeStatus status(long term, Member other) {
        return new NodeStatus(
                "n1", NodeStatus.Role.FOLLOWER, true, null, Position.of(0), term, null, null, List.of(other), Map.of());
    }

    private static PeerNetwork listen(String id) throws IOException {
        while (true) {
            String address;
            try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                address = "127.0.0.1:" + free.getLocalPort();
            }
            try {
                return PeerNetwork.open(PeerOptions.of("test", new Member(id, address, "", "", true), address));
            } catch (StartupException _) {
                // Another test took the port meanwhile.
            }
        }
    }
}
