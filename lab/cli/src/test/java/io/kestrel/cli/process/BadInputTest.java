package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Bad input gets Invalid, changes nothing and harms no other request. */
class BadInputTest extends RealProcessTest {
    private record Bad(String body, int code, String named) {}

    private static final List<Bad> APPENDS = List.of(
            new Bad("{\"events\":[", 400, "JSON"),
            new Bad("{\"events\":[]}", 400, "events"),
            new Bad("{\"events\":[{\"type\":\"A\"}],\"conditon\":[]}", 400, "conditon"),
            new Bad("{\"events\":[{\"type\":\"A\",\"tags\":[\"" + "x".repeat(1025) + "\"]}]}", 413, "tags"),
            new Bad("{\"events\":[{\"type\":\"A\",\"data\":\"" + "x".repeat((1 << 20) + 1) + "\"}]}", 413, "data"),
            new Bad(
                    "{\"events\":[{\"type\":\"A\"}],\"condition\":[{\"query\":{\"items\":[]},\"after\":999999999}]}",
                    422,
                    "after"));

    @Test
    void badAppendsAreNamedAndTheSaleGoesOn() throws IOException {
        start(3);
        Buyers buyers = startBuyers();

        for (LocalNode node : cluster.nodes()) {
            for (Bad bad : APPENDS) {
                NodeHttp.Answer answer = node.http().post("/v1/append", bad.body());
                assertThat(answer.code()).as(answer.body()).isEqualTo(bad.code());
                assertThat(answer.body()).contains(bad.named());
            }
        }
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void noiseOnEveryPortStopsNoNode() throws IOException {
        start(3);
        Buyers buyers = startBuyers();
        var random = new SplittableRandom(1);

        for (LocalNode node : cluster.nodes()) {
            for (String port :
                    List.of(node.spec().grpc(), node.spec().http(), node.spec().peer())) {
                for (int i = 0; i < 10; i++) sendNoise(port, random);
            }
        }
        buyers.awaitMoreSales();

        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
        audit(buyers);
    }

    private static void sendNoise(String address, SplittableRandom random) throws IOException {
        byte[] noise = new byte[1 + random.nextInt(1000)];
        random.nextBytes(noise);
        try (var socket = new Socket()) {
            socket.connect(Address.parse(address).resolve());
            socket.getOutputStream().write(noise);
        }
    }
}
