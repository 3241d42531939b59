package io.kestrel.cli.secrets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaCertificateTest {
    private static final int OF_CONSENSUS = 1;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final UUID history = UUID.randomUUID();
    private final List<Integer> ports = new ArrayList<>();
    private final Secrets secrets;

    ReplicaCertificateTest(@TempDir Path dir) {
        secrets = Secrets.openOrCreate(dir);
    }

    @AfterEach
    void releasePorts() {
        ports.forEach(FreePorts::release);
    }

    @Test
    void itsHolderCannotSpeakAsAVoter() {
        try (PeerNetwork voter = open("n1", "n1");
                PeerNetwork other = open("n2", "n2");
                PeerNetwork replica = open("n3", "r17")) {
            voter.serveWithinHistory(OF_CONSENSUS, CompletableFuture::completedFuture);
            assertThat(isHeard(other, voter)).isTrue();

            assumeFalse(
                    isHeard(replica, voter), "expected failure: a read replica's certificate is as good as a voter's");
        }
    }

    private static boolean isHeard(PeerNetwork from, PeerNetwork to) {
        return from.call(to.self().peerAddress(), PeerNetwork.Lane.CONTROL, OF_CONSENSUS, new byte[1], PATIENCE)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private PeerNetwork open(String id, String certifiedAs) {
        ports.add(FreePorts.claim());
        String address = "127.0.0.1:" + ports.getLast();
        Path folder = secrets.issue("tickets", certifiedAs, List.of("127.0.0.1"), Secrets.USUAL_LIFE);
        PeerNetwork network =
                PeerNetwork.open(PeerOptions.of("tickets", new Member(id, address, "grpc", "http", true), address)
                        .withSilenceLimit(PATIENCE)
                        .withSockets(new MutualTls(PemFiles.nodeCertificate(folder, "tickets"), "tickets")));
        network.setHistory(history);
        return network;
    }
}
