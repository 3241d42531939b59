package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.sequencer.CheckProgress;
import io.kestrel.sequencer.Findings;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnfinishedChecksTest {
    private static final CheckProgress PROGRESS = new Findings(
                    Group.of(Append.of(Event.of("Sold")).onlyIf(Clause.noneEver(Query.tagged("seat:A1")))))
            .progress();

    private final AtomicLong nowNanos = new AtomicLong();
    private final UnfinishedChecks tooSmallForOne = new UnfinishedChecks(1, nowNanos::get);

    @Test
    void theEldestIsKeptHoweverLargeAndNobodyPushesItOut() {
        tooSmallForOne.save("eldest", 0, PROGRESS);
        tooSmallForOne.save("next", 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 0)).isNotNull();
        assertThat(tooSmallForOne.get("next", 0)).isNull();

        tooSmallForOne.forget("eldest");
        tooSmallForOne.save("next", 0, PROGRESS);
        assertThat(tooSmallForOne.get("next", 0)).isNotNull();
    }

    @Test
    void onlyAnAppendThatIsNoLongerResentGivesUpItsRoom() {
        tooSmallForOne.save("eldest", 0, PROGRESS);
        nowNanos.addAndGet(2 * UnfinishedChecks.PATIENCE_NANOS);
        tooSmallForOne.save("eldest", 0, PROGRESS);
        tooSmallForOne.save("next", 0, PROGRESS);
        assertThat(tooSmallForOne.get("next", 0)).isNull();

        nowNanos.addAndGet(2 * UnfinishedChecks.PATIENCE_NANOS);
        tooSmallForOne.save("next", 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 0)).isNull();
        assertThat(tooSmallForOne.get("next", 0)).isNotNull();
    }

    @Test
    void nothingIsTakenOverFromAnIndexThatHasBeenReplaced() {
        tooSmallForOne.save("eldest", 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 1)).isNull();
    }
}
