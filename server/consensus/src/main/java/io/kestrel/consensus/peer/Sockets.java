package io.kestrel.consensus.peer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Where a node's peer connections come from.   */
public interface Sockets {
    Sockets PLAIN = new Sockets() {
        @Override
        public ServerSocket newListener() throws IOException {
            return new ServerSocket();
        }

        @Override
        public Socket newSocket() {
            return new Socket(java.net.Proxy.NO_PROXY);
        }
    };

    /** Not yet bound. */
    ServerSocket newListener() throws IOException;

    /** Not yet bound or connected. */
    Socket newSocket() throws IOException;

    /** Returns what to read and write, once the other side has proved who it is. Only {@code connected} is ever closed. */
    default Socket secure(Socket connected, boolean outgoing) throws IOException {
        return connected;
    }

    /** Within one machine, sending bytes costs less than compressing them. */
    default boolean crossesNetwork(Socket connected) {
        return !connected.getInetAddress().isLoopbackAddress();
    }

    /** Parses {@code host:port}, and looks the host up. */
    static InetSocketAddress resolve(String address) {
        int colon = address.lastIndexOf(':');
        if (colon < 1) throw new IllegalArgumentException("\"" + address + "\" is not host:port");
        return new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }
}
