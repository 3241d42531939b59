package io.kestrel.lab.torture.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Event;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForgeryTest {
    private final Dice dice = new Dice(1);
    private final BatchWriter writer = new BatchWriter(new SplittableRandom(1));

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 5", "6, 5"})
    void everyBatchKeepsItsLengthAndHardlyAnyItsData(int format, int mostWithTheirData) {
        int withTheirData = 0;
        ChainHead head = ChainHead.EMPTY;
        ChainHead forgedHead = ChainHead.EMPTY;
        for (int n = 1; n <= 500; n++) {
            for (EncodedAppend append : dice.several(1, 60, this::append)) append.addTo(writer);
            Batch real = writer.seal(head, 1, n, format);
            Batch forged = Forgery.altered(real, forgedHead);
            head = real.head();
            forgedHead = forged.head();

            assertThat(forged.bytes().length).isEqualTo(real.bytes().length);
            assertThat(forgedHead.hash()).isNotEqualTo(head.hash());
            long last = head.position();
            if (forged.event(last).event().equals(real.event(last).event())) withTheirData++;
        }
        assertThat(withTheirData).isLessThanOrEqualTo(mostWithTheirData);
    }

    @Test
    void alsoWithWritersAndFollowUps() {
        for (int n = 1; n <= 60; n++) {
            for (EncodedAppend append : dice.several(1, 20, this::append)) {
                writer.setWriter(dice.oneOf(List.of("", "shop", "tickets")));
                append.addTo(writer);
                if (dice.percent(30)) writer.addPart(AppendPart.FOLLOW_UP, new byte[] {8, 1}, 0, 2);
            }
            Batch real = writer.seal(ChainHead.EMPTY, 1, n, EntryFormat.NEWEST);

            assertThat(Forgery.altered(real, ChainHead.EMPTY).bytes()).hasSameSizeAs(real.bytes());
        }
    }

    private EncodedAppend append() {
        String data = "torture/run-" + dice.below(100_000) + "/" + "kestrel".repeat(dice.below(40));
        Event event = Event.of("Sold", "fan:" + dice.below(20_000)).withData(data);
        return EncodedAppend.of("key-" + dice.random().nextLong(), List.of(event));
    }
}
