package io.kestrel.lab.bench.fleet;

import io.kestrel.consensus.peer.PeerSocket;
import io.kestrel.consensus.peer.Sockets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Lets a node be cut off from its peers without a proxy, which hundreds of nodes could not afford. While it is cut,
 * their bytes vanish both ways, and its clients still reach it.
 */
public final class SeverableSockets implements Sockets {
    static final String CUT = "cut";
    static final String RESTORE = "restore";

    private volatile boolean cut;

    private SeverableSockets() {}

    /** Cut and restored by lines on this process's standard input. */
    public static Sockets obeyingStandardInput() {
        var sockets = new SeverableSockets();
        Thread.ofPlatform()
                .daemon()
                .name("severable-sockets")
                .start(() -> new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                        .lines()
                        .forEach(line -> sockets.cut = line.equals(CUT)));
        return sockets;
    }

    @Override
    public PeerSocket over(PeerSocket connected, boolean outgoing) {
        return new Severable(connected);
    }

    private final class Severable extends PeerSocket.Layer {
        /** A connection that has lost bytes never carries any again. */
        private volatile boolean severed;

        Severable(PeerSocket connected) {
            super(connected);
        }

        private boolean loses() {
            if (cut) severed = true;
            return severed;
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            int start = into.position();
            int read;
            do read = below.read(into.position(start));
            while (read > 0 && loses());
            return read;
        }

        @Override
        public boolean write(ByteBuffer bytes) throws IOException {
            return below.write(loses() ? bytes.position(bytes.limit()) : bytes);
        }
    }
}
