package io.kestrel.lab.torture.load;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection, driven by the thread that asks. The JDK's client passes every request through one selector thread
 * and a pool, where on a busy machine they waited for seconds that were then charged to the node.
 */
final class HttpLine implements Closeable {
    private static final String LENGTH = "content-length:";

    private final Socket socket;
    private final @Nullable TlsStreams tls;
    private final InputStream in;
    private final String headers;
    private boolean lastAnswer;

    private HttpLine(Socket socket, @Nullable TlsStreams tls, String headers) throws IOException {
        this.socket = socket;
        this.tls = tls;
        this.in = new BufferedInputStream(tls == null ? socket.getInputStream() : tls);
        this.headers = headers;
    }

    static HttpLine open(String address, Keyring keys, Duration patience) throws IOException {
        int colon = address.lastIndexOf(':');
        var node = new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
        var socket = new Socket(Proxy.NO_PROXY);
        try {
            socket.setTcpNoDelay(true);
            // Our end may be given the port of a node that is down, and must not keep it out.
            socket.setReuseAddress(true);
            socket.connect(node, Math.toIntExact(patience.toMillis()));
            socket.setSoTimeout(Math.toIntExact(patience.toMillis()));
            return new HttpLine(socket, keys.secure(socket, node), "Host: " + address + "\r\n" + keys.header());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Sends the request once, and returns the body of the answer, whatever its status. */
    byte[] ask(String method, String target, String moreHeaders, byte[] body, Duration patience) throws IOException {
        String head = method + " " + target + " HTTP/1.1\r\n" + headers + moreHeaders + "Content-Length: " + body.length
                + "\r\n\r\n";
        var request = new ByteArrayOutputStream(head.length() + body.length);
        request.writeBytes(head.getBytes(StandardCharsets.US_ASCII));
        request.writeBytes(body);
        socket.setSoTimeout(Math.toIntExact(patience.toMillis()));
        if (tls == null) socket.getOutputStream().write(request.toByteArray());
        else tls.write(request.toByteArray());

        int length = -1;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            lastAnswer |= line.equalsIgnoreCase("Connection: close");
            if (line.toLowerCase(Locale.ROOT).startsWith(LENGTH))
                length = Integer.parseInt(line.substring(LENGTH.length()).strip());
        }
        return length < 0 ? readChunks() : read(length);
    }

    /** Whether the node has said that it closes this connection. */
    boolean isLastAnswer() {
        return lastAnswer;
    }

    @Override
    public void close() {
        if (tls != null) tls.close();
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
    }

    private byte[] readChunks() throws IOException {
        var body = new ByteArrayOutputStream();
        int length;
        do {
            length = Integer.parseInt(readLine(), 16);
            body.writeBytes(read(length));
            readLine();
        } while (length > 0);
        return body.toByteArray();
    }

    private byte[] read(int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) throw new EOFException("the answer was cut short");
        return bytes;
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) throw new EOFException("the connection was closed");
            if (next != '\r') line.append((char) next);
        }
        return line.toString();
    }
}
