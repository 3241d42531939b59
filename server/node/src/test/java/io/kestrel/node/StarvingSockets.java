package io.kestrel.node;

import io.kestrel.consensus.peer.Sockets;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;

/** Real sockets on which large calls to one node fail. Small calls pass, and so do the answers to its own calls. */
final class StarvingSockets implements Sockets {
    private static final int LARGE_BYTES = 4096;

    private volatile String starved = "";

    void starve(String address) {
        starved = address;
    }

    void mend() {
        starved = "";
    }

    @Override
    public ServerSocket newListener() throws IOException {
        return new ServerSocket();
    }

    @Override
    public Socket newSocket() {
        return new Socket(Proxy.NO_PROXY) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                String port = ":" + getPort();
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        if (length > LARGE_BYTES && starved.endsWith(port)) throw new IOException("too large");
                        out.write(bytes, offset, length);
                    }
                };
            }
        };
    }
}
