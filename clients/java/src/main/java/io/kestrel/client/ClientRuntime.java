package io.kestrel.client;

import io.kestrel.protocol.loop.NappingIo;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The threads that clients run on. Any number of clients can share one runtime; each lives on one of its event loops. */
public final class ClientRuntime implements AutoCloseable {
    /** Netty's default is a second, during which a rush of new calls would keep every answer unread. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private final EventLoopGroup group;
    private final List<Loop> loops = new ArrayList<>();
    private final AtomicInteger next = new AtomicInteger();

    static {
        CallerClasses.preload();
    }

    private ClientRuntime(int threads) {
        boolean epoll = Epoll.isAvailable();
        group =
                new MultiThreadIoEventLoopGroup(
                        threads,
                        new DefaultThreadFactory("kestrel-client", true),
                        NappingIo.around(epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())) {
                    @Override
                    protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... args) {
                        return new SingleThreadIoEventLoop(
                                this,
                                executor,
                                io,
                                Integer.MAX_VALUE,
                                RejectedExecutionHandlers.reject(),
                                TASK_QUANTUM_MILLIS);
                    }
                };
        for (EventExecutor loop : group) {
            loops.add(new Loop(
                    (SingleThreadIoEventLoop) loop, epoll ? EpollSocketChannel.class : NioSocketChannel.class));
        }
    }

    public static ClientRuntime start(int threads) {
        if (threads < 1) throw new IllegalArgumentException("a runtime needs at least one thread");
        return new ClientRuntime(threads);
    }

    Loop nextLoop() {
        return loops.get(Math.floorMod(next.getAndIncrement(), loops.size()));
    }

    /** Also closes every client that is still open on it. */
    @Override
    public void close() {
        loops.forEach(Loop::closeRoutes);
        // The quiet period lets connections finish closing.
        group.shutdownGracefully(100, 2_000, TimeUnit.MILLISECONDS);
    }
}
