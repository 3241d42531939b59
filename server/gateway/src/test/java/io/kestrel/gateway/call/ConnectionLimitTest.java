package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.TestTokens;
import io.kestrel.gateway.access.TokenState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void aReaderCannotKeepWritersFromConnecting() {
        var limit = new ConnectionLimit(100);
        TokenState reader = TestTokens.granting(Grant.READ);

        assertThat(IntStream.range(0, 200).filter(_ -> limit.tryOpen(reader))).hasSize(75);

        limit.close(reader);
        assertThat(limit.tryOpen(reader)).isTrue();
        assertThat(limit.tryOpen(TestTokens.granting(Grant.APPEND))).isTrue();
    }
}
