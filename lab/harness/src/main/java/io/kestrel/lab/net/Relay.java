package io.kestrel.lab.net;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One proxied connection: a thread each way, which asks the network about every chunk. */
final class Relay {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    private static final int RETRANSMISSION_MILLIS = 200;

    private final FaultyNetwork network;
    private final Socket caller;
    private final Socket callee = new Socket();
    private final InetSocketAddress target;
    private final int callerNode;
    private final int calleeNode;
    private volatile boolean closed;

    Relay(FaultyNetwork network, Socket caller, int callerNode, InetSocketAddress target, int calleeNode) {
        this.network = network;
        this.caller = caller;
        this.callerNode = callerNode;
        this.target = target;
        this.calleeNode = calleeNode;
    }

    void start() {
        Thread.ofPlatform().daemon().name("relay-out").start(this::connectAndCopy);
    }

    boolean crosses(FaultyNetwork.Traffic traffic) {
        return traffic.test(callerNode, calleeNode, calleeNode) || traffic.test(calleeNode, callerNode, calleeNode);
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        try (caller;
                callee) {
            // Both are closed on the way out, even if the first throws.
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
    }

    private void connectAndCopy() {
        try {
            awaitPassage(callerNode, calleeNode);
            caller.setTcpNoDelay(true);
            callee.setTcpNoDelay(true);
            callee.connect(target, CONNECT_TIMEOUT_MILLIS);
        } catch (IOException nodeIsDown) {
            close();
            return;
        }
        Thread.ofPlatform().daemon().name("relay-back").start(() -> copy(callee, calleeNode, caller, callerNode));
        copy(caller, callerNode, callee, calleeNode);
    }

    private void copy(Socket source, int from, Socket sink, int to) {
        var chunk = new byte[CHUNK_BYTES];
        var random = ThreadLocalRandom.current();
        try {
            InputStream in = source.getInputStream();
            OutputStream out = sink.getOutputStream();
            for (int length = in.read(chunk); length > 0; length = in.read(chunk)) {
                Link link = awaitPassage(from, to);
                if (link.delayMillis() > 0) pause(link.delayMillis());
                if (random.nextDouble() < link.lossChance()) pause(RETRANSMISSION_MILLIS << random.nextInt(3));
                if (random.nextDouble() < link.resetChance()) {
                    out.write(chunk, 0, random.nextInt(length));
                    break;
                }
                out.write(chunk, 0, length);
            }
        } catch (IOException broken) {
            // The other end learns of it below.
        }
        // News of a closed connection cannot cross a partition either.
        awaitPassage(from, to);
        close();
    }

    private Link awaitPassage(int from, int to) {
        Link link = network.use(from, to, calleeNode);
        while (link.cut() && !closed) {
            pause(5);
            link = network.use(from, to, calleeNode);
        }
        return link;
    }

    private static void pause(int millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
