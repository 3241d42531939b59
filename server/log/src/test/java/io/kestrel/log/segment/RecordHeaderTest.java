package io.kestrel.log.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordHeaderTest {
    @ParameterizedTest
    @ValueSource(bytes = {0, 1, 'J', 'K', 'L', 'K' - 128, -1})
    void anImitationIsFoundWhereverItLiesAndWhateverSurroundsIt(byte filler) {
        for (int length = 20; length < 70; length++) {
            for (int at = 0; at <= length - 20; at++) {
                byte[] payload = new byte[length];
                Arrays.fill(payload, filler);
                assertThat(RecordHeader.mayBeImitatedIn(payload, 7)).isFalse();

                ByteBuffer.wrap(payload).put(at, new byte[] {'K', 4}).putLong(at + 12, 8);

                assertThat(RecordHeader.mayBeImitatedIn(payload, 7)).isTrue();
                assertThat(RecordHeader.mayBeImitatedIn(payload, 8)).isFalse();
            }
        }
    }
}
