package io.kestrel.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.Mutations;
import io.kestrel.model.Member;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FrameFuzzTest {
    private static final Hello HELLO = new Hello(
            "test",
            new UUID(1, 2),
            new Member("n1", "a:1", "b:2", "c:3", true, "east"),
            PeerNetwork.Lane.BULK,
            Versions.CURRENT,
            1,
            "west");

    private static byte[] bytesOf(Frame frame) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        frame.writeTo(out);
        return out.toByteArray();
    }

    private static Frame read(byte[] bytes) throws IOException {
        return Frame.readFrom(new ByteArrayInputStream(bytes), 1 << 20, () -> {});
    }

    @Test
    void everyFlippedBitAndEveryCutIsNoticed() throws IOException {
        byte[] whole = bytesOf(HELLO.toFrame());
        assertThat(Hello.readFrom(new ByteArrayInputStream(whole))).isEqualTo(HELLO);

        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            byte[] cut = Arrays.copyOf(whole, bit / 8);
            assertThatThrownBy(() -> read(flipped)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> read(cut)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aMangledHelloWithAGoodChecksumIsReadOrRefused() throws IOException {
        int refused = 0;
        for (long seed = 0; seed < 50_000; seed++) {
            byte[] payload = Mutations.of(HELLO.toFrame().payload(), seed);
            byte[] bytes = bytesOf(new Frame(Frame.Type.HELLO, Versions.CURRENT.newestProtocol(), 0, payload));
            try {
                Hello.readFrom(new ByteArrayInputStream(bytes));
            } catch (IOException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 49_000);
    }

    @Test
    void aLaterReleaseMayAddFields() throws IOException {
        byte[] payload = HELLO.toFrame().payload();
        byte[] later = bytesOf(new Frame(Frame.Type.HELLO, 9, 0, Arrays.copyOf(payload, payload.length + 20)));

        Hello hello = Hello.readFrom(new ByteArrayInputStream(later));

        assertThat(hello.versions().protocolWith(Versions.CURRENT)).hasValue(Versions.CURRENT.newestProtocol());
    }

    @Test
    void aBuildFromBeforeTheRangesIsTooOld() throws IOException {
        byte[] earlier =
                bytesOf(new Frame(Frame.Type.HELLO, 1, 0, HELLO.toFrame().payload()));

        assertThat(Hello.readFrom(new ByteArrayInputStream(earlier)).tooOldFor(HELLO))
                .contains("speaks protocol 1 at most");
    }

    @Test
    void anOversizedFrameIsRefused() throws IOException {
        byte[] large = bytesOf(new Frame(Frame.Type.HELLO, 1, 0, new byte[5000]));

        assertThatThrownBy(() -> Hello.readFrom(new ByteArrayInputStream(large)))
                .hasMessageContaining("length 5000");
    }
}
