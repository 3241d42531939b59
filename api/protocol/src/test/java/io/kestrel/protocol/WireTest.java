package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final Position FAR = Position.of(30_000_000_000L);
    private static final Query QUERY =
            Query.typeAndTags("Sold", "seat:é", "show:1").or(Query.ofTypes("A", "B"));
    private static final Event EVENT =
            new Event("Sold", List.of("b", "a"), Data.wrap(new byte[] {-1, 0}), new UUID(-1, 2), Map.of("k", ""));
    private static final List<StoredEvent> STORED = List.of(new StoredEvent(FAR, 1_800_000_000_000L, EVENT));

    @Test
    void requestsSurviveTheRoundTrip() {
        Condition condition = Condition.of(new Clause(QUERY, FAR, 5999), Clause.noneEver(Query.ALL));
        var group = new Group(
                condition,
                List.of(Append.of(EVENT, Event.of("A")).onlyIf(condition).askingForMissed(), Append.of(EVENT)));
        assertThat(FromWire.group(ToWire.group(group))).isEqualTo(group);

        Read read = Read.of(
                Selection.latest(QUERY).before(FAR),
                Selection.count(QUERY).after(FAR),
                Selection.events(QUERY).limit(0).before(Position.START));
        for (Consistency consistency : List.of(Consistency.FRESH, Consistency.ANY, Consistency.atLeast(FAR))) {
            assertThat(FromWire.read(ToWire.read(read.with(consistency)))).isEqualTo(read.with(consistency));
        }
    }

    @Test
    void answersSurviveTheRoundTrip() {
        var committed = new AppendResult.Committed(FAR, Position.END, true);
        List<AppendResult> answers = new ArrayList<>(List.of(
                committed,
                new AppendResult.Conflict(
                        new AppendResult.BrokenClause(0, FAR), new AppendResult.Missed(STORED, FAR, true)),
                new AppendResult.Conflict(new AppendResult.FailedMember(0)),
                new AppendResult.Refused("busy", Duration.ofMillis(25)),
                new AppendResult.Unknown("")));
        for (var kind : AppendResult.Invalid.Kind.values())
            answers.add(new AppendResult.Invalid(kind, "key", "fix it"));
        assertThat(FromWire.groupResult(ToWire.groupResult(answers))).isEqualTo(answers);

        var result = new ReadResult(FAR, List.of(Matches.of(STORED, true), Matches.counted(7)));
        assertThat(FromWire.readResult(ToWire.readResult(result))).isEqualTo(result);
        assertThat(FromWire.delivery(ToWire.delivery(new Delivery(STORED, FAR))))
                .isEqualTo(new Delivery(STORED, FAR));
        for (KeyLookup lookup : List.of(new KeyLookup(FAR, committed), new KeyLookup(FAR, null))) {
            assertThat(FromWire.keyLookup(ToWire.keyLookup(lookup))).isEqualTo(lookup);
        }
    }

    @Test
    void anAnswerFromANewerNodeIsUnknownAndNeverAFailure() {
        assertThat(FromWire.appendResult(Wire.AppendResult.getDefaultInstance()))
                .isInstanceOf(AppendResult.Unknown.class);
    }

    @Test
    void aNumberBeyondALongNamesItsField() {
        var append = Wire.Append.newBuilder();
        append.addConditionBuilder();
        append.addConditionBuilder().setAfter(-1);
        assertThatThrownBy(() -> FromWire.append(append.build())).hasMessageStartingWith("condition[1].after");
    }
}
