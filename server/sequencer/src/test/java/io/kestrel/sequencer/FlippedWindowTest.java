package io.kestrel.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the window knows of a sale and of two closed keys, and each of its bits flips in turn. The leader may stop, but must not judge otherwise. */
class FlippedWindowTest {
    private static final RuleSet RULES = RuleSet.EMPTY.with(Rule.onPrefix("once", "seat:", 1, "Sold"));
    private static final History EMPTY_LOG = new PlainLog().asOf(0);
    private static final Append SALE = Append.of(Event.of("Sold", "seat:A1"), Event.of("Seen", "seat:A1"));

    @ParameterizedTest
    @ValueSource(strings = {"slots", "text", "starts", "previous", "values"})
    void theSeatIsNotSoldAgain(String name) throws ReflectiveOperationException {
        List<AppendResult> right = answersOf(afterTheSale());
        assertThat(right.subList(3, 5))
                .allMatch(answer -> answer instanceof AppendResult.Declined closed && closed.duplicate());

        for (int at = 0; at < Array.getLength(arrayOf(afterTheSale(), name)); at++) {
            for (int bit = 0; bit < Long.SIZE; bit++) {
                Sequencer sequencer = afterTheSale();
                switch (arrayOf(sequencer, name)) {
                    case byte[] bytes -> bytes[at] ^= (byte) (1 << (bit % Byte.SIZE));
                    case int[] ints -> ints[at] ^= 1 << (bit % Integer.SIZE);
                    case Object longs -> ((long[]) longs)[at] ^= 1L << bit;
                }
                try {
                    assertThat(answersOf(sequencer)).as("bit %d at %d", bit, at).isEqualTo(right);
                } catch (IllegalStateException stopped) {
                    assertThat(stopped).hasMessageContaining("flipped");
                }
            }
        }
    }

    private static Sequencer afterTheSale() {
        var sequencer = new Sequencer(EMPTY_LOG, RULES, WindowSize.of(64), new RuleActivity());
        judge(sequencer, SALE);
        judge(sequencer, SALE.withKey("closed"));
        judge(
                sequencer,
                Append.of(Event.of("Sold", "seat:B2"), Event.of("Sold", "seat:B2"))
                        .withKey("seat:A1"));
        return sequencer;
    }

    private static List<AppendResult> answersOf(Sequencer sequencer) {
        List<AppendResult> answers = new ArrayList<>();
        answers.add(judge(sequencer, SALE));
        answers.add(judge(sequencer, SALE.withKey("b").onlyIf(Clause.noneEver(Query.typeAndTags("Sold", "seat:A1")))));
        answers.add(judge(sequencer, SALE.withKey("c")));
        answers.add(judge(sequencer, Append.of(Event.of("Seen")).withKey("closed")));
        answers.add(judge(sequencer, Append.of(Event.of("Seen")).withKey("seat:A1")));
        return answers;
    }

    private static AppendResult judge(Sequencer sequencer, Append append) {
        return sequencer
                .admit(Groups.findingsOf(Group.of(append)).advance(EMPTY_LOG, RULES))
                .answers()
                .getFirst();
    }

    private static Object arrayOf(Sequencer sequencer, String name) throws ReflectiveOperationException {
        Object slice = ((List<?>) field(field(sequencer, "window"), "slices")).getFirst();
        return field(field(slice, "chains"), name);
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
