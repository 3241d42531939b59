package io.kestrel.node;

import io.kestrel.consensus.peer.PeerSocket;
import io.kestrel.consensus.peer.Sockets;
import java.io.IOException;
import java.nio.ByteBuffer;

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
    public PeerSocket over(PeerSocket connected, boolean outgoing) {
        if (!outgoing) return connected;
        String port = ":" + connected.peerAddress().getPort();
        return new PeerSocket.Layer(connected) {
            @Override
            public boolean write(ByteBuffer bytes) throws IOException {
                if (bytes.remaining() > LARGE_BYTES && starved.endsWith(port)) throw new IOException("too large");
                return below.write(bytes);
            }
        };
    }
}
