package io.kestrel.gateway.grpc;

import io.kestrel.gateway.access.*;
import io.kestrel.gateway.call.*;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.node.admission.*;
import io.kestrel.node.api.*;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.direct.Encoded;
import io.netty.buffer.*;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * The gateway below Exchange, alone: LOOPS CONNECTIONS CALLS-A-SECOND. A third of the calls are answered in their turn, as reads
 * are. The others have 780 bytes, and another thread answers them each millisecond, in one task for each loop. The load spins.
 */
public class WireDriver {
    record Held(GrpcStream stream, byte[] message) {}
    static final Map<EventLoop, Queue<Held>> HELD = new ConcurrentHashMap<>();

    public static void main(String[] args) throws Exception {
        int loops = Integer.parseInt(args[0]), count = Integer.parseInt(args[1]), rate = Integer.parseInt(args[2]);
        var memory = new MemoryAccount(4L << 30, 1 << 20);
        Object store = java.lang.reflect.Proxy.newProxyInstance(WireDriver.class.getClassLoader(), new Class<?>[] {EventStore.class, Administration.class},
                (_, method, _) -> switch (method.getName()) { case "memory" -> memory; case "members" -> List.of(); default -> null; });
        var admission = new AdmissionControl((EventStore) store);
        var access = new AccessControl(new PreAuthLimiter(10_000, 1L << 30), null, Tokens.notAskedFor(), new SiteCheck(List.of(), Tokens.notAskedFor()), new AuditLog());
        var echo = new Service(StoreGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus).raw(StoreGrpc.getExchangeMethod(), (stream, _, _) -> new Echo(stream));
        var server = GrpcServer.open(new InetSocketAddress("127.0.0.1", 13900), new Transport("door", loops), access, admission, (Administration) store, new ViewReports(System::nanoTime), echo);
        Thread.ofPlatform().daemon().name("door-answers").start(() -> {
            while (true) {
                LockSupport.parkNanos(950_000);
                HELD.forEach((loop, queue) -> {
                    List<Held> due = new ArrayList<>();
                    while (queue.poll() instanceof Held held) due.add(held);
                    if (!due.isEmpty()) loop.execute(() -> due.forEach(held -> held.stream.send(new Encoded(held.message, 24))));
                });
            }
        });
        var bare = Boolean.getBoolean("bare") ? bare(loops) : null;
        var selector = Selector.open();
        var sockets = new SocketChannel[count];
        for (int i = 0; i < count; i++) {
            sockets[i] = SocketChannel.open(bare == null ? server.address() : bare).setOption(StandardSocketOptions.TCP_NODELAY, true);
            ByteBuf block = Unpooled.buffer(), hello = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
            new DefaultHttp2HeadersEncoder().encodeHeaders(1, new DefaultHttp2Headers().method("POST").path("/kestrel.v1.Store/Exchange").add("content-type", "application/grpc"), block);
            hello.writeInt(6 << 8 | 4).writeByte(0).writeInt(0).writeShort(4).writeInt(1 << 30).writeInt(4 << 8 | 8).writeByte(0).writeInt(0).writeInt(1 << 30);
            sockets[i].write(hello.writeInt(block.readableBytes() << 8 | 1).writeByte(4).writeInt(1).writeBytes(block).nioBuffer());
            sockets[i].configureBlocking(false).register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(4096));
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        var out = ByteBuffer.allocateDirect(1024);
        var random = new SplittableRandom();
        for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
            long[] ids = Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().startsWith("door")).mapToLong(Thread::threadId).toArray();
            long cpu = Arrays.stream(threads.getThreadCpuTime(ids)).sum(), bytes = Arrays.stream(threads.getThreadAllocatedBytes(ids)).sum(), calls = 0;
            int[][] waits = new int[2][10_000];
            for (long next = System.nanoTime(), end = next + 2_000_000_000L; next < end; ) {
                for (; next < System.nanoTime(); next += (long) (random.nextExponential() * 1e9 / rate), calls++) {
                    int kind = random.nextInt(3) == 0 ? 0 : 1, length = kind == 0 ? 80 : 780;
                    out.clear().putInt(length + 5 << 8).put((byte) 0).putInt(1).put((byte) 0).putInt(length).put((byte) kind).putLong(System.nanoTime()).position(0).limit(14 + length);
                    for (var socket = sockets[random.nextInt(count)]; out.hasRemaining(); ) socket.write(out);
                }
                selector.selectNow(key -> {
                    var in = (ByteBuffer) key.attachment();
                    try { ((SocketChannel) key.channel()).read(in); } catch (Exception e) { throw new IllegalStateException(e); }
                    for (in.flip(); in.remaining() >= 9 && in.remaining() >= 9 + (in.getInt(in.position()) >>> 8); ) {
                        int at = in.position();
                        if (in.get(at + 3) == 0) waits[in.get(at + 14)][(int) Math.min(9999, (System.nanoTime() - in.getLong(at + 15)) / 2000)]++;
                        in.position(at + 9 + (in.getInt(at) >>> 8));
                    }
                    in.compact();
                });
            }
            if (round > 1) System.out.printf("%s: %.2f us and %d bytes a call; p50/p99 of reads %d/%d us, of appends %d/%d%n", String.join(" ", args),
                    (Arrays.stream(threads.getThreadCpuTime(ids)).sum() - cpu) / 1e3 / calls, (Arrays.stream(threads.getThreadAllocatedBytes(ids)).sum() - bytes) / calls,
                    at(waits[0], .5), at(waits[0], .99), at(waits[1], .5), at(waits[1], .99));
        }
        System.exit(0);
    }

    /** The roofline, with -Dbare=true: a nap, a poll, and one read and one write for each ready socket. */
    static SocketAddress bare(int loops) throws Exception {
        var listener = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 13901), 4096);
        var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("door-bare").factory());
        var selectors = new Selector[loops];
        for (int i = 0; i < loops; i++) {
            var selector = selectors[i] = Selector.open();
            ByteBuffer in = ByteBuffer.allocateDirect(4 << 20), out = ByteBuffer.allocateDirect(1 << 20);
            threads.submit(() -> {
                for (long woke = 0; ; ) {
                    LockSupport.parkNanos(Math.max(1, woke + 250_000 - System.nanoTime()));
                    woke = System.nanoTime();
                    selector.selectNow(key -> {
                        try {
                            ((SocketChannel) key.channel()).read(in.clear());
                            out.clear();
                            for (int at = 0; at < in.position(); at += 9 + (in.getInt(at) >>> 8))
                                if (in.get(at + 3) == 0) out.putInt(29 << 8).put(out.position(), in, at + 4, 34).position(out.position() + 34);
                            ((SocketChannel) key.channel()).write(out.flip());
                        } catch (java.io.IOException e) { key.cancel(); }
                    });
                }
            });
        }
        threads.submit(() -> {
            for (int i = 0; ; i++) listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false).register(selectors[i % loops], SelectionKey.OP_READ);
        });
        return listener.getLocalAddress();
    }

    static int at(int[] waits, double share) {
        double left = share * Arrays.stream(waits).sum();
        int i = 0;
        while ((left -= waits[i]) > 0) i++;
        return 2 * i;
    }

    static final class Echo implements GrpcStream.Listener, java.util.function.BooleanSupplier {
        final GrpcStream stream;
        final Queue<byte[]> backlog = new ArrayDeque<>();
        final Queue<Held> held;

        Echo(GrpcStream stream) {
            this.stream = stream;
            held = HELD.computeIfAbsent(stream.connection().channel.eventLoop(), _ -> new ConcurrentLinkedQueue<>());
        }

        public void onMessage(byte[] message, Charge charge) {
            charge.release();
            if (backlog.isEmpty()) stream.lane().add(this);
            backlog.add(message);
        }

        public boolean getAsBoolean() {
            while (backlog.poll() instanceof byte[] message) {
                if (message[0] == 0) stream.send(new Encoded(message, 60));
                else held.add(new Held(stream, message));
            }
            return false;
        }

        public MessageReader.Skipper onNoRoom(int length) { throw new IllegalStateException(); }
        public void onHalfClose() {}
        public void onEnd() {}
    }
}
