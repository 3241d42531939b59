package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.sequencer.CheckProgress;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnfinishedChecksTest {
    private static final long TOKEN = 1;
    private static final long OTHER_TOKEN = 2;
    private static final CheckProgress PROGRESS = new Findings(FlatGroup.of(
                    Group.of(Append.of(Event.of("Sold")).onlyIf(Clause.noneEver(Query.tagged("seat:A1"))))))
            .progress();

    private final AtomicLong nowNanos = new AtomicLong();
    private final UnfinishedChecks tooSmallForOne = new UnfinishedChecks(1, nowNanos::get);

    @Test
    void theEldestIsKeptHoweverLargeAndNobodyPushesItOut() {
        tooSmallForOne.save("eldest", TOKEN, 0, PROGRESS);
        tooSmallForOne.save("next", TOKEN, 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 0)).isNotNull();
        assertThat(tooSmallForOne.get("next", 0)).isNull();

        tooSmallForOne.forget("eldest");
        tooSmallForOne.save("next", TOKEN, 0, PROGRESS);
        assertThat(tooSmallForOne.get("next", 0)).isNotNull();
    }

    @Test
    void onlyAnAppendThatIsNoLongerResentGivesUpItsRoom() {
        tooSmallForOne.save("eldest", TOKEN, 0, PROGRESS);
        nowNanos.addAndGet(2 * UnfinishedChecks.PATIENCE_NANOS);
        tooSmallForOne.save("eldest", TOKEN, 0, PROGRESS);
        tooSmallForOne.save("next", TOKEN, 0, PROGRESS);
        assertThat(tooSmallForOne.get("next", 0)).isNull();

        nowNanos.addAndGet(2 * UnfinishedChecks.PATIENCE_NANOS);
        tooSmallForOne.save("next", TOKEN, 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 0)).isNull();
        assertThat(tooSmallForOne.get("next", 0)).isNotNull();
    }

    @Test
    void aTokenThatFillsItMakesRoomForAnotherAndCannotTakeThatBack() {
        var checks = new UnfinishedChecks(16 << 10, nowNanos::get);
        for (int i = 100; i < 200; i++) checks.save("k" + i, TOKEN, 0, PROGRESS);
        assertThat(checks.get("k199", 0)).isNull();

        checks.save("sale", OTHER_TOKEN, 0, PROGRESS);
        for (int i = 100; i < 200; i++) checks.save("k" + i, TOKEN, 0, PROGRESS);

        assertThat(checks.get("sale", 0)).isNotNull();
        assertThat(checks.get("k100", 0)).isNotNull();
    }

    @Test
    void anEldestThatIsLargerThanTheRoomKeepsNoOtherOut() {
        var checks = new UnfinishedChecks(16 << 10, nowNanos::get);
        checks.save("k".repeat(16 << 10), TOKEN, 0, PROGRESS);
        checks.save("sale", OTHER_TOKEN, 0, PROGRESS);
        assertThat(checks.get("sale", 0)).isNotNull();
    }

    @Test
    void nothingIsTakenOverFromAnIndexThatHasBeenReplaced() {
        tooSmallForOne.save("eldest", TOKEN, 0, PROGRESS);

        assertThat(tooSmallForOne.get("eldest", 1)).isNull();
    }
}
