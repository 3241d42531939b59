package io.kestrel.protocol.direct;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A whole message: the first {@code length} of these bytes. */
public record Encoded(byte[] bytes, int length) {
    /** Lets gRPC carry a message that is encoded already. */
    public static final MethodDescriptor.Marshaller<Encoded> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(Encoded message) {
            return new Outgoing(message);
        }

        @Override
        public Encoded parse(InputStream stream) {
            byte[] bytes = readAll(stream);
            return new Encoded(bytes, bytes.length);
        }
    };

    /** What a marshaller has made, with no copy if it is {@link #MARSHALLER}. */
    public static Encoded from(InputStream stream) {
        return stream instanceof Outgoing outgoing ? outgoing.message : MARSHALLER.parse(stream);
    }

    public static byte[] readAll(InputStream stream) {
        try {
            if (!(stream instanceof KnownLength)) return stream.readAllBytes();
            byte[] bytes = new byte[stream.available()];
            stream.readNBytes(bytes, 0, bytes.length);
            return bytes;
        } catch (IOException e) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the message cannot be read: " + e.getMessage())
                    .asRuntimeException();
        }
    }

    /** Without {@link Drainable}, gRPC would copy it through a buffer of its own. */
    private static final class Outgoing extends ByteArrayInputStream implements Drainable, KnownLength {
        private final Encoded message;

        Outgoing(Encoded message) {
            super(message.bytes, 0, message.length);
            this.message = message;
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int length = count - pos;
            target.write(buf, pos, length);
            pos = count;
            return length;
        }
    }
}
