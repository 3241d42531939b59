package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.disks.Mutations;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FeedAnswerFuzzTest {
    @Test
    void aMangledAnswerIsReadOrRefusedAndNothingElse() {
        var member = new Member("n1", "a:1", "b:2", "c:3", true);
        var tip = new Fingerprint(2, 1, ChainHead.EMPTY);
        var vacancy = new Vacancy("d:4", 1);
        var clusterView = new ClusterView(
                new UUID(1, 2),
                3,
                member,
                List.of(member),
                List.of("n1"),
                new SubtreeSummary(1, List.of(member), vacancy));
        var entry = new LogEntry(2, 1, LogEntry.Kind.BARRIER, new byte[] {1, 2, 3});
        byte[] bytes = new FeedResponse(
                        FeedResponse.Verdict.SAME,
                        member,
                        tip,
                        5,
                        clusterView,
                        List.of(vacancy),
                        List.of(entry),
                        EntryPiece.of(entry, 1, 2),
                        tip)
                .encode();

        int refused = 0;
        for (long seed = 0; seed < 30_000; seed++) {
            try {
                FeedResponse answer = FeedResponse.decode(Mutations.of(bytes, seed));
                assertThat(FeedResponse.decode(answer.encode()))
                        .as("seed %d", seed)
                        .isEqualTo(answer);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 29_000);
    }
}
