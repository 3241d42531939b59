package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class CredentialsTest {
    private final KestrelClient.Builder builder = KestrelClient.builder(List.of("127.0.0.1:1"));

    @Test
    void aTokenWithoutTlsIsRefusedEvenOnLoopback() {
        assertThatIllegalArgumentException()
                .isThrownBy(builder.token("secret")::build)
                .withMessageContaining("in the clear")
                .withMessageNotContaining("secret");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Credentials.withToken(Credentials.none(), () -> "secret"));
    }

    @Test
    void tlsMayBeGivenAfterTheToken() {
        builder.token("secret").credentials(Credentials.tlsTrusting(null));

        assertThatCode(() -> builder.build().close()).doesNotThrowAnyException();
    }
}
