package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.NodeSpec;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class StoppedClustersPortsTest extends RealProcessTest {
    @Test
    void nobodyElseCanClaimThemWhileItsFolderCouldBeStartedAgain() {
        int port;
        try (LocalCluster stopped = LocalCluster.start(options(1))) {
            port = NodeSpec.port(stopped.node("n1").spec().http());
        }

        assertThatThrownBy(() -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close())
                .isInstanceOf(BindException.class);
    }
}
