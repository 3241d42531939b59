package io.kestrel.consensus.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node's peer connections are made of. */
public interface Sockets {
    Sockets PLAIN = (connected, _) -> connected;

    /** Returns what to read and write, once the other side has proved who it is. It may wait for that. */
    PeerSocket over(PeerSocket connected, boolean outgoing) throws IOException;

    default SocketChannel accept(ServerSocketChannel listener) throws IOException {
        return listener.accept();
    }

    /** Null without TLS. */
    default @Nullable CertificateStatus certificateStatus() {
        return null;
    }

    /** What new connections show. Without certificates, every peer is taken at its word. */
    default CertificateRole ownRole() {
        return CertificateRole.VOTER;
    }

    /** Within one machine, sending bytes costs less than compressing them. */
    default boolean crossesNetwork(PeerSocket connected) {
        return !connected.peerAddress().getAddress().isLoopbackAddress();
    }

    /** Parses {@code host:port}, and looks the host up. */
    static List<InetSocketAddress> resolveAll(String address) throws UnknownHostException {
        InetSocketAddress named = parse(address);
        return Stream.of(InetAddress.getAllByName(named.getHostString()))
                .map(host -> new InetSocketAddress(host, named.getPort()))
                .toList();
    }

    /** For listening: of a name's several addresses, the first that is this machine's. Unresolved if the name is unknown. */
    static InetSocketAddress resolve(String address) {
        try {
            List<InetSocketAddress> all = resolveAll(address);
            return all.stream()
                    .filter(each -> all.size() == 1 || isOwn(each.getAddress()))
                    .findFirst()
                    .orElse(all.getFirst());
        } catch (UnknownHostException _) {
            return parse(address);
        }
    }

    private static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        if (colon < 1) throw new IllegalArgumentException("\"" + address + "\" is not host:port");
        return InetSocketAddress.createUnresolved(
                address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }

    private static boolean isOwn(InetAddress host) {
        try (var socket = new Socket()) {
            socket.bind(new InetSocketAddress(host, 0));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
