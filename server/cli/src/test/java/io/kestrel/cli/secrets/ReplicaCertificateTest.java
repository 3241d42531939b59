package io.kestrel.cli.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import io.kestrel.node.ReplicaCalls;
import io.kestrel.node.api.PeerServices;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsHolderCannotSpeakAsAVoter(boolean claimsToVote) {
        try (PeerNetwork voter = openAVoter("n1");
                PeerNetwork other = openAVoter("n2");
                PeerNetwork replica = open("n3", claimsToVote, ofAReplica())) {
            voter.serveWithinHistory(OF_CONSENSUS, CompletableFuture::completedFuture);
            replica.serveWithinHistory(OF_CONSENSUS, CompletableFuture::completedFuture);
            voter.serve(PeerServices.FEED, CompletableFuture::completedFuture);

            assertThat(isHeard(other, voter, OF_CONSENSUS)).isTrue();
            assertThat(isHeard(replica, voter, OF_CONSENSUS)).isFalse();
            assertThat(isHeard(voter, replica, OF_CONSENSUS)).as("its answer").isFalse();
            assertThat(isHeard(replica, voter, PeerServices.FEED)).isEqualTo(!claimsToVote);
            assertThat(voter.votersCallingWith(history)).containsOnlyKeys("n2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWithNoRoleBecomesAReplicasAtFormatSixOnOpenConnectionsToo(boolean claimsToVote) {
        Path old = secrets.issue("tickets", CertificateRole.NONE, "n3", List.of("127.0.0.1"), Secrets.USUAL_LIFE);
        try (PeerNetwork voter = openAVoter("n1");
                PeerNetwork holder = open("n3", claimsToVote, old)) {
            voter.serveWithinHistory(OF_CONSENSUS, CompletableFuture::completedFuture);
            holder.serveWithinHistory(OF_CONSENSUS, CompletableFuture::completedFuture);
            voter.serve(PeerServices.FEED, CompletableFuture::completedFuture);
            voter.setFormatInUse(EntryFormat.EXTENDED_RECORDS);
            assertThat(isHeard(holder, voter, OF_CONSENSUS)).isTrue();
            assertThat(isHeard(voter, holder, OF_CONSENSUS)).isTrue();

            voter.setFormatInUse(EntryFormat.ELAPSED_TIME);

            assertThat(isHeard(holder, voter, OF_CONSENSUS)).isFalse();
            assertThat(isHeard(voter, holder, OF_CONSENSUS)).as("its answer").isFalse();
            if (!claimsToVote)
                assertThat(isHeard(holder, voter, PeerServices.FEED)).isTrue();
        }
    }

    private static boolean isHeard(PeerNetwork from, PeerNetwork to, int service) {
        return from.call(to.self().peerAddress(), PeerNetwork.Lane.CONTROL, service, new byte[1], PATIENCE)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private Path ofAReplica() {
        return secrets.issue("tickets", CertificateRole.REPLICA, "r17", List.of("127.0.0.1"), Secrets.USUAL_LIFE);
    }

    private PeerNetwork openAVoter(String id) {
        return open(id, true, secrets.issue("tickets", id, List.of("127.0.0.1"), Secrets.USUAL_LIFE));
    }

    private PeerNetwork open(String id, boolean votes, Path folder) {
        ports.add(FreePorts.claim());
        String address = "127.0.0.1:" + ports.getLast();
        PeerNetwork network =
                PeerNetwork.open(PeerOptions.of("tickets", new Member(id, address, "grpc", "http", votes), address)
                        .withSilenceLimit(PATIENCE)
                        .withReplicaRights(ReplicaCalls::include)
                        .withSockets(new MutualTls(PemFiles.nodeCertificate(folder, "tickets"), "tickets")));
        network.setHistory(history);
        return network;
    }
}
