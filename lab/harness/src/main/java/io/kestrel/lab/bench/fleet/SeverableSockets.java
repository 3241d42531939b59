package io.kestrel.lab.bench.fleet;

import io.kestrel.consensus.peer.Sockets;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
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
    public ServerSocket newListener() throws IOException {
        return new ServerSocket() {
            @Override
            public Socket accept() throws IOException {
                Socket socket = newSocket();
                implAccept(socket);
                return socket;
            }
        };
    }

    @Override
    public Socket newSocket() {
        return new Severable();
    }

    private final class Severable extends Socket {
        /** A connection that has lost bytes never carries any again. */
        private volatile boolean severed;

        Severable() {
            super(Proxy.NO_PROXY);
        }

        private boolean loses() {
            if (cut) severed = true;
            return severed;
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int read;
                    do read = in.read(bytes, offset, length);
                    while (read > 0 && loses());
                    return read;
                }
            };
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (!loses()) out.write(bytes, offset, length);
                }
            };
        }
    }
}
