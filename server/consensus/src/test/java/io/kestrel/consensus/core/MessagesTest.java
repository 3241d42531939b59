package io.kestrel.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MessagesTest {
    private static final Incarnation PROCESS =
            new Incarnation(7, Standing.SEALED, new LogPoint(1, 2), new LogPoint(3, 4));
    private static final PeerStatus.Profile PROFILE = new PeerStatus.Profile(
            new UUID(1, 2),
            Map.of("n1", "a:1"),
            6,
            new Quorum(1),
            new SealEvidence(true, Map.of("n2", new LogPoint(8, 2)), new LogPoint(9, 2)));

    @Test
    void eachIsReadAsItWasWritten() {
        var voters = new Voters(List.of("n1"), List.of("n2"));
        var status = new PeerStatus("n9", PROCESS, PROFILE, 3, new LogPoint(4, 2), voters, "n1", true, Health.SUSPECT);
        var heartbeat = new Heartbeat("n1", "n2", 3, 4, true);
        var response = new HeartbeatResponse(PROCESS, 3, 4, Health.STALLED, false, true, 5, Calls.REACH_NEITHER, true);
        var barrier = new Barrier(Set.of(1L, 2L), List.of("n1"), Map.of("n4", "a:4"), 0).withFormat(2);

        assertThat(PeerStatus.parse(status.toBytes())).isEqualTo(status);
        var unadopted =
                new PeerStatus("n9", PROCESS, PROFILE, 3, new LogPoint(4, 2), voters, "", true, Health.FIT, true);
        assertThat(PeerStatus.parse(unadopted.toBytes())).isEqualTo(unadopted);
        assertThat(Heartbeat.parse(heartbeat.toBytes())).isEqualTo(heartbeat);
        assertThat(HeartbeatResponse.parse(response.toBytes())).isEqualTo(response);
        assertThat(Barrier.parse(barrier.toBytes())).isEqualTo(barrier);
        assertThat(barrier.format()).isEqualTo(2);
    }

    @Test
    void aBarrierOfAnEarlierReleaseEndsSooner() {
        byte[] bytes = Barrier.PLAIN.toBytes();
        assertThat(Barrier.parse(Arrays.copyOf(bytes, bytes.length - Long.BYTES - Integer.BYTES)))
                .isEqualTo(Barrier.PLAIN);
    }

    @Test
    void aBarrierIsToldFromABatch() {
        assertThat(Barrier.isOne(Barrier.PLAIN.toBytes())).isTrue();
        assertThat(Barrier.isOne(new byte[100])).isFalse();
        assertThat(Barrier.isOne(new byte[3])).isFalse();
    }

    @Test
    void aNodeWithNoLogStillNamesItsHistory() {
        PeerStatus status = PeerStatus.withoutLog("n9", PROCESS, PROFILE, Health.FIT);

        assertThat(status.history()).isEqualTo(PROFILE.history());
        assertThat(status.founders()).isEqualTo(PROFILE.founders());
        assertThat(status.wantsLeader()).isFalse();
    }
}
