package io.kestrel.node.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.kestrel.model.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadDutyTest {
    /** It looks once in each nanosecond. */
    private final UploadDuty duty = new UploadDuty(Duration.ofNanos(3));

    @Test
    void followersComeFirstAndReadReplicasNever() {
        List<Member> members = Stream.of("n3", "r1", "n1", "n2")
                .map(id -> new Member(id, "", "", "", id.startsWith("n")))
                .toList();

        assertThat(Stream.of("n2", "n3", "n1", "r1").map(id -> UploadDuty.rankOf(id, members, members.get(2))))
                .containsExactly(0, 1, 1, -1);
        assertThat(duty.isMine(-1, 0, 10, 0)).isFalse();
        assertThat(duty.isMine(-1, 0, 10, 100)).isFalse();
    }

    @Test
    void theLeaderStandsInWithinOneIntervalToo() {
        List<Member> members = Stream.of("n1", "n2", "n3")
                .map(id -> new Member(id, "", "", "", true))
                .toList();
        int leader = UploadDuty.rankOf("n1", members, members.getFirst());

        assertThat(duty.isMine(leader, 10, 10, 0)).isFalse();
        assertThat(duty.isMine(leader, 10, 20, 2)).isFalse();
        assertThat(duty.isMine(leader, 10, 30, 3)).isTrue();
    }

    @Test
    void aVoterStandsInWhileTheArchiveIsStuckAndUntilAnotherMovesIt() {
        assertThat(duty.isMine(1, 10, 10, 0)).isFalse();
        assertThat(duty.isMine(1, 10, 10, 100)).as("nothing to upload").isFalse();
        assertThat(duty.isMine(1, 10, 20, 102)).isFalse();
        assertThat(duty.isMine(1, 10, 20, 103)).isTrue();
        duty.onUploaded(20);
        assertThat(duty.isMine(1, 20, 30, 104)).isTrue();
        assertThat(duty.isMine(1, 25, 30, 105)).isFalse();
    }

    @Test
    void aVoterStandsInForOneThatMovesTheArchiveButFallsBehind() {
        for (long now = 0; now < 3; now++)
            assertThat(duty.isMine(1, now, 10 * now, now)).isFalse();

        assertThat(duty.isMine(1, 3, 30, 3)).isTrue();
        assertThat(duty.isMine(1, 4, 40, 4)).isTrue();
    }

    @Test
    void noVoterStandsInForOneThatKeepsPaceThoughTheArchiveIsNeverCurrent() {
        for (long now = 0; now < 1_000; now++)
            assertThat(duty.isMine(1, 10 * now, 10 * now + 15, now)).isFalse();
    }

    /** The first follower uploads on time, but its log is late. Here an entry's index is the time of its commit. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1_000, 1_700, 3_300, 4_900, 10_000, 14_000})
    void howeverLateTheFirstIsTheArchiveNeverLacksMoreThanAnInterval(long lateBy) {
        long interval = 5_000;
        for (long phase = 0; phase < interval; phase += 250) {
            var other = new UploadDuty(Duration.ofNanos(interval));
            long period = other.nanosBetweenLooks();
            long archived = 0;
            for (long now = 0; now < 20 * interval; now++) {
                if ((now + phase) % period == 0) archived = Math.max(archived, now - lateBy);
                if (now % period == 0 && other.isMine(1, archived, now, now)) {
                    archived = now;
                    other.onUploaded(now);
                }
                if (now - archived > interval) fail("at %d the archive ends at %d", now, archived);
            }
        }
    }

    @Test
    void twoSlowFollowersOfFiveVotersDoNotMakeTheThirdWaitLonger() {
        List<Member> members = Stream.of("n1", "n2", "n3", "n4", "n5")
                .map(id -> new Member(id, "", "", "", true))
                .toList();

        assertThat(members.stream().map(voter -> UploadDuty.rankOf(voter.id(), members, members.getFirst())))
                .containsExactly(1, 0, 1, 1, 1);
    }
}
