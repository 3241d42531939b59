package io.kestrel.consensus.rejoin;

import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.LOST_DATA;
import static io.kestrel.consensus.rejoin.Standing.UNCONFIRMED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CampaignTest {
    private static final Voters THREE = Voters.of(List.of("a", "b", "c"));
    private static final Map<String, Long> ROSTER = Map.of("b", 2L, "c", 3L, "d", 4L);

    private static Campaign<String> campaign(Standing own) {
        return new Campaign<>("a", own, 7, ROSTER, new UnsealedStarts(), Quorum.LARGEST_MINORITY);
    }

    @Test
    void inAColdStartEveryVoteIsHeldUntilTheLast() {
        Campaign<String> campaign = campaign(UNCONFIRMED);

        assertThat(campaign.onVote("b", new Incarnation(2, UNCONFIRMED), "b", THREE, 0))
                .isEmpty();
        assertThat(campaign.onVote("c", new Incarnation(3, UNCONFIRMED), "c", THREE, 0))
                .containsExactly("b", "c");
    }

    @Test
    void aVoterThatHasLostDataAddsNothing() {
        Campaign<String> campaign = campaign(CONFIRMED);

        campaign.onVote("b", new Incarnation(2, UNCONFIRMED), "b", THREE, 0);

        assertThat(campaign.onVote("c", new Incarnation(3, LOST_DATA), "c", THREE, 0))
                .isEmpty();
    }

    @Test
    void aProcessThatStartedAfterTheRosterFrozeCountsForNothing() {
        Campaign<String> campaign = campaign(UNCONFIRMED);

        campaign.onVote("b", new Incarnation(2, UNCONFIRMED), "b", THREE, 0);

        assertThat(campaign.onVote("c", new Incarnation(99, UNCONFIRMED), "c", THREE, 5))
                .isEmpty();
        assertThat(campaign.expire(1)).containsExactly("b");
    }

    @Test
    void anUnconfirmedAckWaitsForTheLeadersOwnDiskToo() {
        Campaign<String> campaign = campaign(CONFIRMED);

        assertThat(campaign.onAck("b", new Incarnation(2, UNCONFIRMED), 10, "b", THREE, 0))
                .isEmpty();
        assertThat(campaign.onAck("c", new Incarnation(3, CONFIRMED), 10, "c", THREE, 0))
                .containsExactly("c");
        assertThat(campaign.onFlushed(9, THREE)).isEmpty();
        assertThat(campaign.onFlushed(10, THREE)).containsExactly("b");
    }

    @Test
    void duringAChangeBothGroupsAreDiscounted() {
        Voters changing = new Voters(List.of("a", "d", "c"), THREE.current());
        Campaign<String> campaign = campaign(CONFIRMED);

        campaign.onVote("d", new Incarnation(4, CONFIRMED), "d", changing, 0);

        assertThat(campaign.onVote("b", new Incarnation(2, UNCONFIRMED), "b", changing, 0))
                .isEmpty();
        assertThat(campaign.onVote("c", new Incarnation(3, UNCONFIRMED), "c", changing, 0))
                .containsExactly("d", "b", "c");
    }

    @Test
    void aVoteLeavesOnceATermAndNotInTheTermThatWasStored() {
        VoteGrants grants = new VoteGrants(4);

        assertThat(LongStream.of(4, 5, 5, 6).mapToObj(grants::release)).containsExactly(false, true, false, true);
    }
}
