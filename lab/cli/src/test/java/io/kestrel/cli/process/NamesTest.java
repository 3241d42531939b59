package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.tools.Programs;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Names with several addresses, and with changing ones. A hosts file of the processes' own is the name service. */
class NamesTest extends RealProcessTest {
    /** Without it a test could pass by outwaiting the JVM's cache. */
    private static final String CACHE_FOR_EVER = "-Dsun.net.inetaddr.ttl=-1";

    private int peerPort;

    @Test
    void aClientPassesOverEveryKindOfBadAddress() throws IOException {
        start(1);
        int port = NodeSpec.port(cluster.grpcAddresses().getFirst());
        switchedOff("127.0.0.2", port);
        frozen("127.0.0.3", port);
        answering("127.0.0.4", port, "");
        answering("127.0.0.5", port, "HTTP/1.1 400 Bad Request\r\n\r\n");
        LocalNode empty = closedAfterwards(LocalCluster.prepare(
                        ClusterOptions.in(dir.resolve("empty")).nodes(1).light()))
                .node("n1");
        empty.reconfigure(spec -> servingAt("127.0.0.7:" + port, spec));
        empty.start();
        empty.await("its status", status -> !status.ready());
        hosts("2 voters", "3 voters", "4 voters", "5 voters", "6 voters", "7 voters", "1 voters");

        appendThrough("voters:" + port);

        assertThat(logOfEveryNode()).hasSize(1);
    }

    @Test
    void aNameThatListsTwoClustersIsRefused() throws IOException {
        start(1);
        int port = NodeSpec.port(cluster.grpcAddresses().getFirst());
        LocalCluster other = closedAfterwards(LocalCluster.start(ClusterOptions.in(dir.resolve("other"))
                .nodes(1)
                .light()
                .customise(spec -> servingAt("127.0.0.2:" + port, spec))));
        hosts("1 voters", "2 voters");

        String otherId = other.leader().awaitReady().history() + "@";
        String second = otherId + "voters:" + port;

        for (String command : List.of("append SeatSold", "status")) {
            // A host that answers a second after the other is rightly taken for a dead one.
            String name = "voters:" + closedAfterwards(new AnswersTogether(port, "127.0.0.1", "127.0.0.2")).port;
            assertThatThrownBy(() -> runThrough(name, command.split(" ", -1)))
                    .hasMessageContainingAll("different clusters", otherId + name + " (at 127.0.0.2)");
        }

        runThrough(second, "status");
        appendThrough(second);
        assertThat(at(other.leader()).wholeLog()).hasSize(1);
        assertThat(logOfEveryNode()).isEmpty();
    }

    @Test
    void aNameDoesNotLeadToAStrangerWhileMostOfItsHostsArePaused() throws IOException {
        start(1);
        int port = NodeSpec.port(cluster.grpcAddresses().getFirst());
        frozen("127.0.0.2", port);
        frozen("127.0.0.3", port);
        hosts("1 voters", "2 voters", "3 voters");
        String id = cluster.leader().awaitReady().history() + "@";

        assertThatThrownBy(() -> runThrough("voters:" + port, "member", "list"))
                .hasMessageContainingAll("another cluster may be meant", id);
        assertThatThrownBy(() -> runThrough("voters:" + port, "append", "SeatSold", "--timeout", "5"))
                .hasMessageContaining("Refused");
        assertThat(logOfEveryNode()).isEmpty();

        appendThrough(id + "voters:" + port);
        assertThat(logOfEveryNode()).hasSize(1);
    }

    @Test
    void aClientFollowsANameThatMovesWhateverItsJvmCaches() throws IOException {
        start(1);
        int port = NodeSpec.port(cluster.grpcAddresses().getFirst());
        ServerSocket old = frozen("127.0.0.2", port);
        // A real name service ignores case. The JDK's hosts file does not.
        hosts("2 db Db dB DB");
        var appended = CompletableFuture.runAsync(() -> appendThrough("db:" + port), Thread::startVirtualThread);

        try (var _ = old.accept()) {
            hosts("1 db Db dB DB");
            old.close();
        }

        appended.join();
        assertThat(logOfEveryNode()).hasSize(1);
    }

    @Test
    void votersFindEachOtherBehindBadAddressesAndAfterTheySwapTheirs() throws IOException {
        hosts("2 n1", "3 n2", "6 n3", "11 n1", "12 n2", "13 n3");
        cluster = closedAfterwards(LocalCluster.prepare(options(3).customise(this::named)));
        switchedOff("127.0.0.2", peerPort);
        frozen("127.0.0.3", peerPort);
        cluster.startAll();
        cluster.found();
        cluster.awaitReady();
        Buyers buyers = startBuyers();

        NodeSpec leader = cluster.leader().spec();
        List<LocalNode> movers = cluster.allBut(cluster.node(leader.id()));
        LocalNode first = movers.getFirst();
        LocalNode second = movers.getLast();
        int hostOfFirst = 10 + first.spec().number();
        String staying = (10 + leader.number()) + " " + leader.id();
        movers.forEach(LocalNode::stop);
        // For a while the first one's name still leads to the host that the second has been given.
        hosts(staying, hostOfFirst + " " + first.id(), hostOfFirst + " " + second.id());
        moveTo(hostOfFirst, second);
        buyers.awaitMoreSales();
        hosts(staying, "20 " + first.id(), hostOfFirst + " " + second.id());
        moveTo(20, first);

        second.kill();
        buyers.awaitMoreSales();
        audit(buyers);
    }

    @Test
    void aVoterWhoseNameAlsoListsAnothersAddressIsFoundAgainAfterARestart() throws IOException {
        startNamedVoters();
        Buyers buyers = startBuyers();
        List<LocalNode> followers = cluster.allBut(cluster.leader());
        LocalNode first = followers.getFirst();
        LocalNode second = followers.getLast();
        hosts("11 n1", "12 n2", "13 n3", (10 + second.spec().number()) + " " + first.id());

        first.kill();
        buyers.awaitMoreSales();
        first.start();
        first.awaitReady();

        second.kill();
        buyers.awaitMoreSales();
        audit(buyers);
    }

    @Test
    void aVoterThatAnothersNameLeadsToCountsOnce() throws IOException {
        startNamedVoters();
        var admin = client().admin();
        admin.confirmClock();
        hosts("11 n1", "11 n2", "13 n3");

        cluster.node("n2").kill();
        cluster.node("n3").kill();

        // Longer than a node keeps a name's addresses.
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
        for (boolean isLast = false; !isLast; ) {
            isLast = System.nanoTime() > endNanos;
            assertThatThrownBy(admin::confirmClock).isInstanceOf(UnavailableException.class);
        }
    }

    private void startNamedVoters() throws IOException {
        hosts("11 n1", "12 n2", "13 n3");
        cluster = closedAfterwards(LocalCluster.prepare(options(3).customise(this::named)));
        cluster.startAll();
        cluster.found();
        cluster.awaitReady();
    }

    /** All on one port, as pods are. */
    private NodeSpec named(NodeSpec spec) {
        if (peerPort == 0) peerPort = NodeSpec.port(spec.peer());
        String peer = "127.0.0.%d:%d".formatted(10 + spec.number(), peerPort);
        return new NodeSpec(
                        spec.id(),
                        spec.dataDir(),
                        spec.grpc(),
                        spec.http(),
                        peer,
                        spec.id() + ":" + peerPort,
                        spec.prefix(),
                        spec.jvmFlags(),
                        spec.mainClass(),
                        spec.arguments())
                .plusJvmFlags(hostsFlag(), CACHE_FOR_EVER);
    }

    private static NodeSpec servingAt(String grpc, NodeSpec spec) {
        return new NodeSpec(
                spec.id(),
                spec.dataDir(),
                grpc,
                spec.http(),
                spec.peer(),
                spec.advertisedPeer(),
                spec.prefix(),
                spec.jvmFlags(),
                spec.mainClass(),
                spec.arguments());
    }

    private static void moveTo(int host, LocalNode node) {
        node.reconfigure(spec -> spec.withPeerHost("127.0.0." + host).withAdvertisedPeer(spec.advertisedPeer()));
        node.start();
        node.awaitReady();
    }

    private void appendThrough(String address) {
        runThrough(address, "append", "SeatSold");
    }

    private void runThrough(String address, String... words) {
        List<String> command = new ArrayList<>(List.of(hostsFlag(), CACHE_FOR_EVER));
        command.addAll(JvmFlags.light());
        command.addAll(List.of("-cp", NodeSpec.classPath(), NodeSpec.MAIN_CLASS));
        command.addAll(List.of(words));
        command.addAll(List.of("--connect", address));
        if (!command.contains("--timeout")) command.addAll(List.of("--timeout", "" + PATIENCE.toSeconds()));
        // In a file, since the class path would push the cause of a failure out of sight.
        try {
            Path arguments = Files.write(
                    Files.createTempFile(dir, "java", ""),
                    command.stream().map(word -> '"' + word + '"').toList());
            Programs.run(dir, NodeSpec.java(), "@" + arguments.getFileName());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String hostsFlag() {
        return "-Djdk.net.hosts.file=" + dir.resolve("hosts");
    }

    /** Each is the last number of a loopback address, and a name. */
    private void hosts(String... records) throws IOException {
        Files.writeString(
                dir.resolve("hosts.new"), "127.0.0.1 localhost\n127.0.0." + String.join("\n127.0.0.", records) + "\n");
        Files.move(dir.resolve("hosts.new"), dir.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** The kernel accepts for it, and it says nothing. */
    private ServerSocket frozen(String host, int port) throws IOException {
        return listen(host, port, 1000);
    }

    /** A listener whose queue is full drops SYNs. */
    private void switchedOff(String host, int port) throws IOException {
        ServerSocket listener = listen(host, port, 1);
        for (int i = 0; i < 4; i++) {
            SocketChannel filler = closedAfterwards(SocketChannel.open());
            filler.configureBlocking(false);
            filler.connect(listener.getLocalSocketAddress());
        }
    }

    private void answering(String host, int port, String reply) throws IOException {
        ServerSocket listener = listen(host, port, 1000);
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                try (Socket caller = listener.accept()) {
                    caller.getOutputStream().write(reply.getBytes(StandardCharsets.US_ASCII));
                } catch (IOException _) {
                    // The caller has left, or the test is over.
                }
            }
        });
    }

    private ServerSocket listen(String host, int port, int backlog) throws IOException {
        ServerSocket listener = closedAfterwards(new ServerSocket());
        listener.bind(new InetSocketAddress(host, port), backlog);
        listener.setSoTimeout((int) PATIENCE.toMillis());
        return listener;
    }
}
