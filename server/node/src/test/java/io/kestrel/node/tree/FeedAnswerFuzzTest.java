package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.disks.Mutations;
import io.kestrel.log.ChainHead;
import io.kestrel.log.Fingerprint;
import io.kestrel.log.LogEntry;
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
        var outlook = new Outlook(
                new UUID(1, 2), 3, member, List.of(member), List.of("n1"), new Branch(1, List.of(member), vacancy));
        var entry = new LogEntry(2, 1, LogEntry.Kind.BARRIER, new byte[] {1, 2, 3});
        byte[] bytes = new FeedAnswer(
                        FeedAnswer.Verdict.SAME, member, tip, 5, outlook, List.of(vacancy), List.of(entry), tip)
                .encode();

        int refused = 0;
        for (long seed = 0; seed < 30_000; seed++) {
            try {
                FeedAnswer answer = FeedAnswer.decode(Mutations.of(bytes, seed));
                assertThat(FeedAnswer.decode(answer.encode()))
                        .as("seed %d", seed)
                        .isEqualTo(answer);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 29_000);
    }
}
