package io.kestrel.lab.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class FaultyNetworkTest {
    @Test
    void aOneWayCutHoldsOnlyThatDirectionUntilItIsMended() throws IOException {
        var first = InetAddress.getByName(FaultyNetwork.hostOf(0));
        var second = InetAddress.getByName(FaultyNetwork.hostOf(1));
        try (var network = new FaultyNetwork();
                var listener = new ServerSocket(0, 1, second)) {
            int proxyPort = Integer.parseInt(
                    network.proxy(1, 0, listener.getLocalPort()).split(":")[1]);
            try (var caller = new Socket(second, proxyPort, first, 0);
                    var callee = listener.accept()) {
                var cut = network.disturb((from, to) -> from == 0 && to == 1, Link.CUT);
                caller.getOutputStream().write(1);
                callee.getOutputStream().write(2);

                assertThat(caller.getInputStream().read()).isEqualTo(2);
                callee.setSoTimeout(200);
                assertThatThrownBy(() -> callee.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

                cut.mend();
                callee.setSoTimeout(60_000);
                assertThat(callee.getInputStream().read()).isEqualTo(1);
            }
        }
    }

    @Test
    void aNodeThatCannotBeCalledStillCallsAndIsAnswered() throws IOException {
        var first = InetAddress.getByName(FaultyNetwork.hostOf(0));
        var second = InetAddress.getByName(FaultyNetwork.hostOf(1));
        try (var network = new FaultyNetwork();
                var listener = new ServerSocket(0, 1, second)) {
            int proxyPort = Integer.parseInt(
                    network.proxy(1, 0, listener.getLocalPort()).split(":")[1]);
            network.disturbCallsTo(0, Link.CUT);
            try (var caller = new Socket(second, proxyPort, first, 0);
                    var callee = listener.accept()) {
                callee.getOutputStream().write(1);
                assertThat(caller.getInputStream().read()).isEqualTo(1);
                assertThat(network.isCut(1, 0)).isFalse();

                network.disturbCallsTo(1, Link.RESET);
                caller.getOutputStream().write(2);
                assertThat(callee.getInputStream().read()).isEqualTo(-1);
            }
        }
    }
}
