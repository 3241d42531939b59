package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.TagReservation;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReservationEndsTest {
    private static final Append WIDE = Append.of(IntStream.range(0, 300)
                    .mapToObj(seat -> Event.of("Sold", "seat:" + seat))
                    .toList())
            .withKey("wide");

    /** The reservation's clock stands still, so nothing else can end it. */
    @Test
    void withTheVerdictOnAResendThatWasNeverSentBack(@TempDir Path folder) throws ReflectiveOperationException {
        try (var node = new ScriptedNode(folder, NodeSize.of(1L << 30, 2)).committingAtOnce()) {
            node.node
                    .administration()
                    .changeRule(RuleChange.set(Rule.onPrefix("once", "seat:", 1, "Sold")), ScriptedNode.caller())
                    .join();
            node.commit(look());
            node.events();
            reserveForAnAttemptThatTimedOut(node);
            assertThat(node.send(look()).join()).isInstanceOf(Refused.class);

            node.commit(WIDE);

            ScriptedNode.await(() -> node.send(look()).join() instanceof Committed);
        }
    }

    private static Append look() {
        return Append.of(Event.of("Seen", "seat:7"));
    }

    private static void reserveForAnAttemptThatTimedOut(ScriptedNode node) throws ReflectiveOperationException {
        Object reservation = node.node;
        for (String name :
                List.of("runtime", "store", "appends", "commitLoop", "epochs", "current", "waitlist", "reservation"))
            reservation = field(reservation, name).get(reservation);
        long nowNanos = System.nanoTime();
        field(reservation, "clock").set(reservation, (LongSupplier) () -> nowNanos);
        IndexView view = node.node.state().indexed().view();
        Findings attempt = new Findings(FlatGroup.of(Group.of(WIDE)))
                .advance(new IndexHistory(view), view.end().rules());
        for (int round = 0; round < 3; round++) ((TagReservation) reservation).onSentBack(attempt);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
