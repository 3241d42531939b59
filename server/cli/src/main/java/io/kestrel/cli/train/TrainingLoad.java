package io.kestrel.cli.train;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends {@link TrainingCalls} in waves, from a trickle to more than the cluster can take, so that the recorded node takes the
 * branches of a quiet hour and those of a rush.
 */
final class TrainingLoad implements AutoCloseable {
    private static final int CLIENTS = 48;
    /** How many calls may be under way, for each wave in turn. */
    private static final int[] WAVES = {400, 40, 400, 6000, 400, 4};

    private static final Duration WAVE = Duration.ofMillis(500);
    private static final Duration NAP = Duration.ofNanos(100_000);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(1);
    private static final int HAND_OVER_TRIES = 40;

    private final ClientRuntime runtime = ClientRuntime.start(2);
    private final List<KestrelClient> clients = new ArrayList<>();
    private final LocalCluster cluster;
    private final LocalNode recorded;
    private final NodeHandle direct;
    private final TrainingCalls calls = new TrainingCalls();
    private int wave;

    TrainingLoad(LocalCluster cluster, LocalNode recorded) {
        this.cluster = cluster;
        this.recorded = recorded;
        direct = NodeHandle.open(runtime, recorded.spec().grpc());
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(KestrelClient.builder(cluster.addressList())
                    .runtime(runtime)
                    .timeout(TIMEOUT)
                    .build());
            direct.subscribe(TrainingCalls.subscription(i), Position.START).forEach(_ -> {}, Runnable::run);
        }
        direct.subscribe(Query.ALL, Position.START).forEach(_ -> {}, Runnable::run);
        // The first calls to a cold cluster on few cores take longer than the load's timeout.
        try (KestrelClient admin = KestrelClient.builder(cluster.addressList())
                .runtime(runtime)
                .timeout(SETUP_TIMEOUT)
                .build()) {
            TrainingCalls.RULES.forEach(admin.admin()::setRule);
            TrainingCalls.pools().forEach(admin.admin()::setPool);
        }
    }

    void handOverTo(LocalNode next) {
        runWhile(() -> transferLeadership(next));
    }

    private void transferLeadership(LocalNode next) {
        for (int tries = 1; !cluster.leader().equals(next); tries++) {
            try {
                clients.getFirst().admin().transferLeadership(next.id());
            } catch (RuntimeException notYet) {
                if (tries == HAND_OVER_TRIES) throw notYet;
                LockSupport.parkNanos(WAVE.toNanos());
            }
        }
    }

    void runFor(Duration time) {
        for (long left = time.dividedBy(WAVE); left > 0; left--) sendWave(WAVES[wave % WAVES.length]);
    }

    /** Calls are under way when the step begins, and until it has ended. */
    void runWhile(Runnable step) {
        var ended = CompletableFuture.runAsync(
                step, CompletableFuture.delayedExecutor(WAVE.toMillis() / 5, TimeUnit.MILLISECONDS));
        while (!ended.isDone()) sendWave(WAVES[0]);
        if (ended.isCompletedExceptionally() && ended.exceptionNow() instanceof RuntimeException failure) throw failure;
        ended.join();
    }

    private void sendWave(int underWay) {
        var room = new Semaphore(underWay);
        for (long end = System.nanoTime() + WAVE.toNanos(); System.nanoTime() - end < 0; ) {
            if (room.tryAcquire()) next().whenComplete((_, _) -> room.release());
            else LockSupport.parkNanos(NAP.toNanos());
        }
        wave++;
        if (recorded.isAlive() && !recorded.isPaused()) askOverHttp();
    }

    private CompletableFuture<?> next() {
        return calls.next(clients.get(calls.any(CLIENTS)).async(), direct, wave, TIMEOUT);
    }

    private void askOverHttp() {
        try {
            recorded.status();
            recorded.http().send("GET", "/metrics", "");
            recorded.http()
                    .post("/v1/append", "{\"events\":[{\"type\":\"Noted\",\"tags\":[\"note:1\"],\"data\":\"x\"}]}");
            recorded.http().post("/v1/read", "{\"query\":{\"items\":[{\"tags\":[\"note:1\"]}]},\"limit\":5}");
        } catch (IOException | UnavailableException busy) {
            // The next wave asks again.
        }
    }

    @Override
    public void close() {
        direct.close();
        clients.forEach(KestrelClient::close);
        runtime.close();
    }
}
