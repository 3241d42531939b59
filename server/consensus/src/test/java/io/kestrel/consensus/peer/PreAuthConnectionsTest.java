package io.kestrel.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreAuthConnectionsTest {
    private static final InetAddress FLOODER = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress CUSTOMER = InetAddress.ofLiteral("192.0.2.2");

    private final List<String> putOut = new ArrayList<>();
    private final PreAuthConnections<String> strangers = new PreAuthConnections<>(4, putOut::add);

    @Test
    void aFloodFromOneAddressDisplacesOnlyItself() {
        strangers.enter("customer", CUSTOMER, 1);
        for (int i = 1; i <= 5; i++) strangers.enter("flood " + i, FLOODER, 1);

        assertThat(putOut).containsExactly("flood 1", "flood 2");
    }

    @Test
    void oneThatHasBeenLetInIsNeitherCountedNorPutOut() {
        strangers.enter("known", CUSTOMER, 4);
        strangers.leave("known");
        strangers.charge("known", 100);
        strangers.enter("next", CUSTOMER, 4);
        assertThat(putOut).isEmpty();

        strangers.charge("next", 1);
        assertThat(putOut).containsExactly("next");
    }
}
