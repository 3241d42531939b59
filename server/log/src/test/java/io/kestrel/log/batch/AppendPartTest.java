package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AppendPartTest {
    private final BatchWriter writer = new BatchWriter();

    @Test
    void eachPartIsFoundWithItsAppendAndHidesNoKey() {
        append("a", 1);
        append("b", 2);
        part(AppendPart.FOLLOW_UP, "later");

        append("c", 1);
        part(AppendPart.FOLLOW_UP, "soon");
        append("d", 1);
        var turn = new FollowUpTurn(1_800_000_000_000L, 30_000_000_000L);
        List<ControlRecord> records = List.of(
                new ControlRecord.FollowUpEnded(turn, ControlRecord.FollowUpEnded.Outcome.DECLINED, "six-a-fan"));
        records.forEach(writer::add);

        Batch batch = Batch.parse(
                writer.seal(ChainHead.EMPTY, 1, 7, EntryFormat.NEWEST).bytes());

        assertThat(parts(batch, AppendPart.FOLLOW_UP)).containsExactly("2-3 later", "4-4 soon");

        assertThat(AppendKey.allIn(batch)).extracting(AppendKey::key).containsExactly("a", "b", "c", "d");
        assertThat(batch.controlRecords()).isEqualTo(records);
    }

    @Test
    void anEarlierFormatNeverDropsAPart() {
        append("a", 1);
        part(AppendPart.FOLLOW_UP, "later");

        assertThatThrownBy(() -> writer.seal(ChainHead.EMPTY, 1, 7, EntryFormat.COMPRESSED_SEGMENTS))
                .hasMessageContaining("would drop");
    }

    private void append(String key, int events) {
        EncodedAppend.of(key, Collections.nCopies(events, new Event("Held", List.of(), Data.EMPTY, null, Map.of())))
                .addTo(writer);
    }

    private void part(AppendPart part, String text) {
        writer.addPart(part, text.getBytes(StandardCharsets.UTF_8), 0, text.length());
    }

    private static List<String> parts(Batch batch, AppendPart part) {
        List<String> found = new ArrayList<>();
        batch.forEachPart(
                part,
                (first, last, bytes, at, length) ->
                        found.add(first + "-" + last + " " + new String(bytes, at, length, StandardCharsets.UTF_8)));
        return found;
    }
}
