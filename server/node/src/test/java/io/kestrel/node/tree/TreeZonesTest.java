package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TreeZonesTest {
    private static final Fingerprint TIP = new Fingerprint(2, 1, ChainHead.EMPTY);

    @Test
    void aSummaryKeepsAReplicaAndTheShallowestVacancyOfEvenASmallZone() {
        List<SubtreeSummary> parts = new ArrayList<>(List.of(alone("lone", "small", 7)));
        for (int i = 0; i < 500; i++) parts.add(alone("r" + i, "large", 1 + i));

        SubtreeSummary whole = SubtreeSummary.merge(parts, new SplittableRandom(1));

        assertThat(whole.sample()).hasSize(SubtreeSummary.SAMPLE_SIZE).contains(member("lone", "small"));
        assertThat(whole.vacancyByZone())
                .isEqualTo(Map.of("small", new Vacancy("lone:1", 7), "large", new Vacancy("r0:1", 1)));
    }

    @Test
    void zonesTravelUpAndDownTheTree() {
        var request = new FeedRequest(FeedRequest.Wish.PLACE, member("r1", "a"), TIP, alone("r2", "b", 3));
        assertThat(FeedRequest.decode(request.encode())).isEqualTo(request);
        assertThat(FeedResponse.decode(answer("a").encode())).isEqualTo(answer("a"));
    }

    private static FeedResponse answer(String zone) {
        Member sender = member("n1", zone);
        var view = new ClusterView(new UUID(1, 2), 3, sender, List.of(sender), List.of("n1"), alone("r1", zone, 1));
        var piece = EntryPiece.of(new LogEntry(2, 1, LogEntry.Kind.BARRIER, new byte[] {1, 2, 3}), 1, 2);
        return new FeedResponse(FeedResponse.Verdict.SAME, sender, TIP, 5, view, List.of(), List.of(), piece, TIP);
    }

    private static SubtreeSummary alone(String id, String zone, int depth) {
        var vacancy = new Vacancy(id + ":1", depth);
        return new SubtreeSummary(
                1, List.of(member(id, zone)), vacancy, zone.isEmpty() ? Map.of() : Map.of(zone, vacancy));
    }

    private static Member member(String id, String zone) {
        return new Member(id, id + ":1", id + ":2", id + ":3", false, zone);
    }
}
