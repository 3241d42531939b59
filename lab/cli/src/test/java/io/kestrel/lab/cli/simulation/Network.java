package io.kestrel.lab.cli.simulation;

import io.kestrel.consensus.peer.PeerCallException;
import io.kestrel.consensus.peer.PeerNetwork.Handler;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.lab.check.Promise;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.PeerServices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries the nodes' calls, as bytes. It delays, loses, repeats and reorders them, and knows none of their formats. */
final class Network {
    private record Link(Machine from, Machine to) {}

    private final World world;
    private final Map<Link, Long> cutUntil = new HashMap<>();
    private long lossyUntil;
    private byte[] lastTestimony = {};

    Network(World world) {
        this.world = world;
    }

    /** In one direction. */
    void cut(Machine from, Machine to, long nanos) {
        cutUntil.merge(new Link(from, to), world.time.now() + nanos, Math::max);
    }

    /** For the nodes' own calls. The log's replication goes on. */
    void makeLossy(long nanos) {
        lossyUntil = Math.max(lossyUntil, world.time.now() + nanos);
    }

    boolean joins(Machine one, Machine other) {
        return carries(one, other) && carries(other, one);
    }

    private boolean carries(Machine from, Machine to) {
        return from.equals(to) || world.time.now() >= cutUntil.getOrDefault(new Link(from, to), 0L);
    }

    private boolean garbles(int odds) {
        return world.time.now() < lossyUntil && world.dice.oneIn(odds);
    }

    private Machine machineAt(String peerAddress) {
        return world.machines.stream()
                .filter(one -> one.member.peerAddress().equals(peerAddress))
                .findAny()
                .orElseThrow();
    }

    long latency() {
        return world.dice.micros(30, 400);
    }

    /** One process's end of it. */
    final class Port implements Peers {
        private final Machine machine;
        private final SeededProcess process;
        private final Map<Integer, Handler> services = new HashMap<>();
        private final Set<String> called = new HashSet<>();

        Port(Machine machine, SeededProcess process) {
            this.machine = machine;
            this.process = process;
        }

        @Override
        public Member self() {
            return machine.member;
        }

        @Override
        public void serve(int service, Handler handler) {
            services.put(service, handler);
        }

        @Override
        public @Nullable Versions versionsAt(String peerAddress) {
            if (!called.contains(peerAddress)) return null;
            int previous = Versions.PREVIOUS_PROTOCOL;
            return machineAt(peerAddress).isPrevious
                    ? new Versions("previous", previous, previous, EntryFormat.LEAST_SERVED)
                    : Versions.CURRENT;
        }

        @Override
        public void tell(String peerAddress, Lane lane, int service, byte[] request) {
            var _ = call(peerAddress, lane, service, request, Duration.ofSeconds(1));
        }

        @Override
        public CompletableFuture<byte[]> call(
                String peerAddress, Lane lane, int service, byte[] request, List<ByteBuffer> tail, Duration timeout) {
            process.mayBePreempted();
            var call = new PeerCall(this, service, join(request, tail), new CompletableFuture<>());
            Machine target = machineAt(peerAddress);
            called.add(peerAddress);
            world.require(
                    Promise.NO_CRASHES,
                    !(target.isPrevious && service == PeerServices.WITNESSED_BUNDLE),
                    () -> "the previous release was sent notes");
            if (!process.isAlive()) return call.reply;
            if (!(target.node instanceof Node callee) || garbles(30)) {
                call.fail(latency(), false);
                return call.reply;
            }
            call.fail(timeout.toNanos(), true);
            if (garbles(20)) {
                // A connection never repeats a request whose answer its caller then gets.
                world.count("network: a request was repeated");
                call.fail(0, true);
                send(machine, target, call, () -> callee.port.take(call, false));
                send(machine, target, call, () -> callee.port.take(call, false));
            } else {
                send(machine, target, call, () -> callee.port.take(call, true));
            }
            return call.reply;
        }

        private void take(PeerCall call, boolean replies) {
            if (!process.isAlive()) call.fail(latency(), true);
            process.run("peer", 0, () -> {
                byte[] buffer = call.request.clone();
                var _ = handle(call.service, buffer).whenComplete((reply, failure) -> {
                    if (!replies || !process.isAlive()) return;
                    world.tell(() -> "  " + machine + " answers " + call.from.machine + " on service " + call.service
                            + (failure == null ? "" : ": " + failure));
                    if (failure != null) call.fail(latency(), true);
                    else
                        send(
                                machine,
                                call.from.machine,
                                call,
                                () -> call.from.process.run("peer", 0, () -> call.reply.complete(reply)));
                });
                Arrays.fill(buffer, (byte) -1);
            });
        }

        private byte[] mixUp(byte[] testimony) {
            byte[] earlier = lastTestimony;
            lastTestimony = testimony;
            return world.plan.mixesUpNotes()
                            && world.machines.stream().anyMatch(one -> one.hasWrongIndex)
                            && !world.dice.oneIn(5)
                    ? earlier
                    : testimony;
        }

        private CompletableFuture<byte[]> handle(int service, byte[] buffer) {
            if (!(services.get(service) instanceof Handler handler))
                throw new IllegalStateException("nobody serves " + service);
            try {
                var reply = handler.handleInPlace(ByteBuffer.wrap(buffer));
                return service == PeerServices.WITNESS ? reply.thenApply(this::mixUp) : reply;
            } catch (UnavailableException refusal) {
                return CompletableFuture.failedFuture(refusal);
            }
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record PeerCall(Port from, int service, byte[] request, CompletableFuture<byte[]> reply) {
        void fail(long afterNanos, boolean mayHaveArrived) {
            from.process.run("peer", afterNanos, () -> {
                if (!reply.isDone())
                    reply.completeExceptionally(new PeerCallException("the call failed", mayHaveArrived));
            });
        }
    }

    /** What is sent into a partition may come out when that ends, even after its caller has given up. */
    private void send(Machine from, Machine to, PeerCall call, Runnable arrive) {
        boolean isCut = !carries(from, to);
        if (isCut ? world.dice.oneIn(2) : garbles(15)) {
            world.count("network: a message was lost");
            if (world.dice.oneIn(2)) call.fail(world.dice.millis(1, 500), true);
            return;
        }
        long nanos = latency() + (isCut ? cutUntil.getOrDefault(new Link(from, to), 0L) - world.time.now() : 0);
        if (garbles(6)) {
            world.count("network: a message was held up");
            nanos += world.dice.millis(1, 800);
            if (world.dice.oneIn(3)) call.fail(nanos / 2, true);
        }
        world.time.after(nanos, arrive);
    }

    private static byte[] join(byte[] request, List<ByteBuffer> tail) {
        ByteBuffer all = ByteBuffer.allocate(request.length
                        + tail.stream().mapToInt(ByteBuffer::remaining).sum())
                .put(request);
        for (ByteBuffer part : tail) all.put(part.duplicate());
        return all.array();
    }
}
