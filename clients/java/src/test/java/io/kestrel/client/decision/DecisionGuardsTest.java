package io.kestrel.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Position;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** What a decision is given later never drops what it was given before. */
class DecisionGuardsTest {
    private static final Decision<String> HOLD = Decision.toAppend(Event.of("Held"));
    private static final Facts NO_FACTS = new Facts() {
        @Override
        public <T> T get(Fact<T> fact) {
            throw new AssertionError("it has no facts");
        }
    };

    @Test
    void theEarliestDeadlineHolds() {
        Decision<String> hold = HOLD.notAfter(Instant.EPOCH).notAfter(facts -> Instant.ofEpochSecond(1));

        assertThat(hold.extras.apply(NO_FACTS).notAfter()).isEqualTo(Instant.EPOCH);
    }

    @Test
    void aSecondFollowUpIsRefused() {
        FollowUp release = FollowUp.after(Duration.ofMinutes(5), Event.of("Released"));
        FollowUp reminder = FollowUp.after(Duration.ofMinutes(4), Event.of("ReminderDue"));

        assertThatIllegalStateException().isThrownBy(() -> {
            var unused = HOLD.followedBy(release).followedBy(reminder).extras.apply(NO_FACTS);
        });
    }

    @Test
    void theFirstExplanationThatHasAReasonGivesIt() {
        Decision<String> hold = HOLD.whenDeclined(declined -> null)
                .whenDeclined(declined -> "closed")
                .whenDeclined(declined -> null);

        assertThat(hold.reasonFor(new AppendResult.Declined(new AppendResult.Abandoned(), Position.START, false)))
                .isEqualTo("closed");
    }
}
