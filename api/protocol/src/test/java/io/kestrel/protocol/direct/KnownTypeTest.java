package io.kestrel.protocol.direct;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownTypeTest {
    @Test
    void typesThatShareASlotStayApart() throws IOException {
        List<String> types =
                new ArrayList<>(List.of("", "x", "Geändert", "売却", "🎫", "y".repeat(128), "y".repeat(129)));
        // These have the same length, and the same first, middle and last bytes.
        for (char second = 'a'; second <= 'z'; second++) types.add("S" + second + "atHeld");
        ProtoWriter out = new ProtoWriter(0);
        out.texts(1, types);

        for (int round = 0; round < 2; round++) {
            byte[] message = out.toByteArray();
            ProtoReader in = new ProtoReader(message, message.length);
            List<String> read = new ArrayList<>();
            while (in.hasMore()) {
                in.tag();
                read.add(KnownType.read(in));
            }
            assertThat(read).isEqualTo(types);
        }
    }
}
