package io.kestrel.consensus.peer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A socket that belongs to one thread, and not to its process. That thread has a table of descriptors of its own, which Linux closes
 * as the thread ends. It can use none of the process's files, so it must load no class from a jar, and do nothing but wait.
 */
final class ThreadOwnedSocket {
    private static final int CLOSE_RANGE_UNSHARE = 2;
    private static final int HIGHEST_DESCRIPTOR = ~0;
    private static final int AFTER_STANDARD_STREAMS = 3;
    private static final short POLLIN = 1;
    private static final int POLL_MILLIS = 100;
    private static final int SOCKADDR_BYTES = 128;
    private static final short AF_INET = 2;
    private static final short AF_INET6 = 10;

    private static final class Calls {
        static final MethodHandle CLOSE_RANGE = link("close_range", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
        static final MethodHandle OWN_NAME = link("getsockname", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
        static final MethodHandle PEER_NAME = link("getpeername", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
        static final MethodHandle POLL = link("poll", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
        static final MethodHandle READ = link("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);

        @SuppressWarnings("restricted")
        private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
            MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
            return Linker.nativeLinker().downcallHandle(function, FunctionDescriptor.of(result, arguments));
        }
    }

    private final int descriptor;
    private final MemorySegment pollFor = Arena.ofAuto().allocate(JAVA_LONG);
    private final MemorySegment discarded = Arena.ofAuto().allocate(1024);

    private ThreadOwnedSocket(int descriptor) {
        this.descriptor = descriptor;
        pollFor.set(JAVA_INT, 0, descriptor);
        pollFor.set(JAVA_SHORT, Integer.BYTES, POLLIN);
    }

    /** It links the calls too, which could otherwise outlast a peer's patience with a new connection. */
    static boolean isSupported() {
        return "Linux".equals(System.getProperty("os.name"))
                && Linker.nativeLinker().defaultLookup().find("close_range").isPresent()
                && Calls.CLOSE_RANGE != null;
    }

    /** Java does not show a channel's descriptor, so it is found by the addresses of its two ends. */
    static ThreadOwnedSocket of(SocketChannel connected) throws IOException {
        try (var open = Files.newDirectoryStream(Path.of("/proc/thread-self/fd"))) {
            for (Path entry : open) {
                int descriptor = Integer.parseInt(entry.getFileName().toString());
                if (connected.getLocalAddress().equals(nameOf(descriptor, Calls.OWN_NAME))
                        && connected.getRemoteAddress().equals(nameOf(descriptor, Calls.PEER_NAME)))
                    return new ThreadOwnedSocket(descriptor);
            }
        }
        throw new IOException("the socket has no descriptor");
    }

    private static @Nullable InetSocketAddress nameOf(int descriptor, MethodHandle call) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocate(SOCKADDR_BYTES, Long.BYTES);
            if ((int) call.invokeExact(descriptor, name, arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES)) != 0)
                return null;
            short family = name.get(JAVA_SHORT, 0);
            if (family != AF_INET && family != AF_INET6) return null;
            MemorySegment host = family == AF_INET ? name.asSlice(4, 4) : name.asSlice(8, 16);
            int port = Short.toUnsignedInt(name.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), Short.BYTES));
            return new InetSocketAddress(InetAddress.getByAddress(host.toArray(JAVA_BYTE)), port);
        } catch (Throwable e) {
            throw new IOException(e);
        }
    }

    /** Once this returns, the caller closes its channel, and the connection stays open. What the peer sends is discarded. */
    void holdWhile(BooleanSupplier isWanted, String threadName) {
        if (!isWanted.getAsBoolean()) return;
        var mayClose = new Semaphore(0);
        Thread.ofPlatform().daemon().name(threadName).start(() -> hold(isWanted, mayClose));
        mayClose.acquireUninterruptibly();
    }

    /** With a kernel that gives it no table, the caller's descriptor is the only one, so the caller waits until the end. */
    private void hold(BooleanSupplier isWanted, Semaphore mayClose) {
        try {
            if ((int) Calls.CLOSE_RANGE.invokeExact(descriptor + 1, HIGHEST_DESCRIPTOR, CLOSE_RANGE_UNSHARE) == 0) {
                int _ = (int) Calls.CLOSE_RANGE.invokeExact(AFTER_STANDARD_STREAMS, descriptor - 1, 0);
                mayClose.release();
            }
            while (isWanted.getAsBoolean()) {
                boolean readable = (int) Calls.POLL.invokeExact(pollFor, 1L, POLL_MILLIS) > 0;
                if (readable && (long) Calls.READ.invokeExact(descriptor, discarded, discarded.byteSize()) <= 0) return;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a call of the C library failed", e);
        } finally {
            mayClose.release();
        }
    }
}
