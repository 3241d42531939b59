package io.kestrel.consensus.peer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** What a node's peer connections are made of. */
public interface Sockets {
    Sockets PLAIN = (connected, _) -> connected;

    /** Returns what to read and write, once the other side has proved who it is. It may wait for that. */
    PeerSocket over(PeerSocket connected, boolean outgoing) throws IOException;

    default SocketChannel accept(ServerSocketChannel listener) throws IOException {
        return listener.accept();
    }

    /** Within one machine, sending bytes costs less than compressing them. */
    default boolean crossesNetwork(PeerSocket connected) {
        return !connected.peerAddress().getAddress().isLoopbackAddress();
    }

    /** Parses {@code host:port}, and looks the host up. */
    static InetSocketAddress resolve(String address) {
        int colon = address.lastIndexOf(':');
        if (colon < 1) throw new IllegalArgumentException("\"" + address + "\" is not host:port");
        return new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }
}
