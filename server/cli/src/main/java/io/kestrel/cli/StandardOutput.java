package io.kestrel.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Standard output that remembers why it failed, which {@code System.out} does not. */
final class StandardOutput extends OutputStream {
    private final OutputStream out = new FileOutputStream(FileDescriptor.out);
    private @Nullable IOException failure;

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte});
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int length) throws IOException {
        // Output that is cut short is easier to recognise than output with a hole.
        if (failure != null) throw failure;
        try {
            out.write(bytes, from, length);
        } catch (IOException e) {
            failure = e;
            throw e;
        }
    }

    /** Why output was lost. A reader that has had enough, as with {@code | head}, loses nothing. */
    synchronized Optional<String> loss() {
        if (failure == null || isBrokenPipe(failure)) return Optional.empty();
        return Optional.of(String.valueOf(failure.getMessage()));
    }

    /** The JDK gives only the error's text, in the user's language. Breaking a pipe of our own shows which that is. */
    private static boolean isBrokenPipe(IOException failure) {
        try {
            Pipe pipe = Pipe.open();
            pipe.source().close();
            try (var sink = pipe.sink()) {
                sink.write(ByteBuffer.allocate(1));
            }
            return false;
        } catch (IOException broken) {
            return Objects.equals(broken.getMessage(), failure.getMessage());
        }
    }
}
