package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.log.batch.ControlRecord;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On more deferrals than one call passes, of which the last key's is the oldest. */
class SettledMarkTest {
    private static final ConsumerProgress STANDING_STILL = new ConsumerProgress(10_000, 0, 2001, 0, 0, 0, 0, 0);

    private final TreeMap<byte[], byte[]> table = new TreeMap<>(Arrays::compareUnsigned);
    private final ConsumerRows rows = new ConsumerRows(1);
    private final SettledMark mark = new SettledMark(rows, 0);

    @SuppressWarnings("NullAway") // No message here has a delay.
    private final StateChanges leader = rows.writer(this::apply, null);

    private final IndexView view = (IndexView) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {IndexView.class},
            (_, _, arguments) -> table.subMap((byte[]) arguments[0], (byte[]) arguments[1]).entrySet().stream()
                    .limit((int) arguments[2])
                    .map(row -> new Row(row.getKey(), row.getValue()))
                    .toList());

    @BeforeEach
    void defer() {
        for (int fan = 0; fan < 2000; fan++) leader.deferred("fan:" + fan, 1000 + fan);
        leader.deferred("fan:zoe", 300);
    }

    @Test
    void itMovesOnlyOnceItHasSeenEveryDeferral() {
        assertThat(mark.advance(STANDING_STILL, view)).isFalse();
        assertThat(mark.settledThrough()).isZero();
        assertThat(finishThePass()).isEqualTo(299);

        leader.deferred("fan:zoe", 0);
        assertThat(finishThePass()).isEqualTo(999);
    }

    @Test
    void itPassesNoMessageThatIsOpenedAheadOfIt() {
        assertThat(mark.advance(STANDING_STILL, view)).isFalse();

        leader.deferred("fan:zoe", 0);
        leader.page(Dispatcher.pageOf(300), List.of(new StateChanges.Entry(300, 0, false, OptionalLong.empty())));

        assertThat(finishThePass()).isEqualTo(299);
    }

    private long finishThePass() {
        for (int calls = 0; calls < 1000; calls++) {
            if (mark.advance(STANDING_STILL, view)) return mark.settledThrough();
        }
        throw new AssertionError("it never finishes");
    }

    private void apply(ControlRecord change) {
        if (change instanceof ControlRecord.RowSet set) table.put(set.key(), set.value());
        else table.remove(((ControlRecord.RowRemoved) change).key());
    }
}
