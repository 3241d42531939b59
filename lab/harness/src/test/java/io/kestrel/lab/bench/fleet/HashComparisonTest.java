package io.kestrel.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HashComparisonTest {
    private static final long HEAD = 505;

    private NodeStatus voter = agreed(70, "a");
    private final HashComparison hashes = new HashComparison(() -> Optional.of(voter), HEAD, 70);

    @Test
    void anEntryThatCommitsDuringTheAuditIsNoDifference() {
        assertThat(differs(agreed(70, "a"))).isFalse();
        assertThat(hashes.canJudge(agreed(71, "b"))).isFalse();

        voter = agreed(71, "b");

        assertThat(differs(agreed(71, "b"))).isFalse();
        assertThat(differs(agreed(70, "a"))).isFalse();
    }

    @Test
    void anotherHashOfTheSameEntryIsOne() {
        assertThat(differs(agreed(70, "x"))).isTrue();

        voter = agreed(71, "b");

        assertThat(differs(agreed(71, "a"))).isTrue();
    }

    @Test
    void aHashOfOnlyAPartOfTheStageIsNotJudged() {
        voter = agreed(69, "z");

        assertThat(hashes.canJudge(agreed(69, "z"))).isFalse();
    }

    private boolean differs(NodeStatus node) {
        assertThat(hashes.canJudge(node)).isTrue();
        return hashes.of(node).differ();
    }

    private static NodeStatus agreed(long entry, String hash) {
        Map<String, Object> details =
                Map.of("healing", Map.of("agreedIndex", entry, "agreedPosition", HEAD, "agreedHash", hash));
        return new NodeStatus(
                "n1",
                NodeStatus.Role.FOLLOWER,
                true,
                "n2",
                Position.of(HEAD),
                1,
                null,
                null,
                List.of(),
                details,
                List.of());
    }
}
