package io.kestrel.lab.bench.consumers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HandlingAuditTest {
    private static final long ADA = 1;
    private static final long BO = 2;

    @Test
    void aRepeatAndAnotherFansOvertakingAreAllowed() {
        var audit = new HandlingAudit(List.of(at(10, 1, ADA), at(20, 1, ADA), at(30, 2, ADA), at(5, 3, BO)));

        assertThat(audit.violations(3)).isEmpty();
        assertThat(audit.repeats()).isEqualTo(1);
    }

    @Test
    void aMissingHoldIsFound() {
        assertThat(new HandlingAudit(List.of(at(10, 1, ADA), at(20, 1, ADA))).violations(2))
                .hasSize(1);
    }

    @Test
    void aRepeatAfterTheFansNextHoldIsFound() {
        assertThat(new HandlingAudit(List.of(at(10, 1, ADA), at(20, 2, ADA), at(30, 1, ADA))).violations(2))
                .hasSize(1);
    }

    private static Handling at(long nanos, long position, long fan) {
        return new Handling(position, 1, fan, 0, 0, nanos);
    }
}
