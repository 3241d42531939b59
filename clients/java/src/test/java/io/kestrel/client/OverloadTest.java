package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OverloadTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Test
    void aLastingOverloadIsRefusedWithATimeToRetryUnlessTheClientWouldRatherWait() {
        try (FakeCluster cluster = oneNode()) {
            cluster.onAppend = group -> {
                LockSupport.parkNanos(5_000_000);
                return cluster.log.append(group);
            };
            var builder = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                    .runtime(cluster.runtime)
                    .timeout(TIMEOUT);
            AsyncClient usual = builder.build().async();
            AsyncClient patient = builder.shedExcess(false).build().async();
            List<CompletableFuture<AppendResult>> usualCalls = new ArrayList<>();
            List<CompletableFuture<AppendResult>> patientCalls = new ArrayList<>();

            long endNanos = System.nanoTime() + TIMEOUT.toNanos() / 3;
            for (int refusals = 0; refusals < 500; LockSupport.parkNanos(1_000_000)) {
                assertThat(System.nanoTime() - endNanos)
                        .as("waited too long for refusals")
                        .isNegative();
                CompletableFuture<AppendResult> call = usual.append(Append.of(Event.of("Usual")));
                if (call.getNow(null) instanceof AppendResult.Refused) refusals++;
                usualCalls.add(call);
                patientCalls.add(patient.append(Append.of(Event.of("Patient"))));
            }
            cluster.onAppend = cluster.log::append;

            assertThat(patientCalls).map(CompletableFuture::join).allMatch(AppendResult.Committed.class::isInstance);
            List<AppendResult> notCommitted = usualCalls.stream()
                    .map(CompletableFuture::join)
                    .filter(answer -> !(answer instanceof AppendResult.Committed))
                    .toList();
            assertThat(notCommitted)
                    .allMatch(answer -> answer instanceof AppendResult.Refused refused
                            && !refused.retryAfter().isZero());
            assertThat(cluster.log.events()).hasSize(patientCalls.size() + usualCalls.size() - notCommitted.size());
        }
    }

    @Test
    void readsAreAnsweredWhileAppendsAreRefused() {
        try (FakeCluster cluster = oneNode()) {
            cluster.onAppend = group -> {
                LockSupport.parkNanos(5_000_000);
                return cluster.log.append(group);
            };
            AsyncClient client = cluster.connect(0).async().withTimeout(TIMEOUT);
            List<CompletableFuture<?>> reads = new ArrayList<>();

            whileRefused(() -> isRefused(client.append(Append.of(Event.of("Sold")))), () -> {
                reads.add(client.count(Query.tagged("seat:A1")));
                reads.add(client.lookUp("order-17"));
            });
            cluster.onAppend = cluster.log::append;

            assertThat(reads).allSatisfy(read -> assertThat(read).succeedsWithin(TIMEOUT));
        }
    }

    @Test
    void anOverloadOfReadsIsRefusedTooAndCostsNoAppendItsAnswer() {
        try (FakeCluster cluster = oneNode()) {
            cluster.nodes.get(0).readMillis = 5;
            AsyncClient client = cluster.connect(0).async().withTimeout(TIMEOUT);
            List<CompletableFuture<AppendResult>> appends = new ArrayList<>();

            whileRefused(
                    () -> client.read(Read.of()).isCompletedExceptionally(),
                    () -> appends.add(client.append(Append.of(Event.of("Sold")))));
            cluster.nodes.get(0).readMillis = 0;

            assertThat(appends).map(CompletableFuture::join).allMatch(AppendResult.Committed.class::isInstance);
        }
    }

    private static FakeCluster oneNode() {
        FakeCluster cluster = new FakeCluster(1);
        cluster.nodes.get(0).answersSingly = true;
        return cluster;
    }

    private static boolean isRefused(CompletableFuture<AppendResult> call) {
        return call.getNow(null) instanceof AppendResult.Refused;
    }

    /** Makes a call each millisecond, and runs {@code other} right after each of the first ten that are refused. */
    private static void whileRefused(BooleanSupplier callIsRefused, Runnable other) {
        long endNanos = System.nanoTime() + TIMEOUT.toNanos() / 3;
        for (int refusals = 0; refusals < 10; LockSupport.parkNanos(1_000_000)) {
            assertThat(System.nanoTime() - endNanos)
                    .as("waited too long for refusals")
                    .isNegative();
            if (!callIsRefused.getAsBoolean()) continue;
            refusals++;
            other.run();
        }
    }
}
