package io.kestrel.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TermLeadersTest {
    private final TermLeaders leaders = new TermLeaders();

    @Test
    void aSecondLeaderOfOneTermIsReportedOnceAndALateMessageNever() {
        assertThat(leaders.rivalOf("n1", 2)).isNull();
        assertThat(leaders.rivalOf("n2", 3)).isNull();
        assertThat(leaders.rivalOf("n1", 2)).isNull();

        assertThat(leaders.rivalOf("n3", 3)).isEqualTo("n2");
        assertThat(leaders.rivalOf("n3", 3)).isNull();
    }
}
