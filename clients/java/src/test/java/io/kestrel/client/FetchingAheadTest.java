package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A worker with one thread, and a consumer that never runs out of messages. */
@SuppressWarnings("try")
class FetchingAheadTest {
    private static final String FIRST_OF_SEVERAL = "first";

    private final FakeCluster cluster = new FakeCluster(1);
    private final AtomicInteger dealt = new AtomicInteger();
    private final AtomicInteger mostAskedFor = new AtomicInteger();
    private final CompletableFuture<ConsumersWire.NackRequest> givenBack = new CompletableFuture<>();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void whatWaitsBehindASlowHandlerIsGivenBackUnhandled() {
        var handlerEnds = new CompletableFuture<Void>();
        var worker = consumersWith(5).work("mail", 1, message -> {
            if (message.receipt().token().startsWith(FIRST_OF_SEVERAL)) handlerEnds.join();
        });
        try {
            assertThat(givenBack).succeedsWithin(PATIENCE).matches(ConsumersWire.NackRequest::getUnhandled);
        } finally {
            handlerEnds.complete(null);
            worker.close();
        }
    }

    @Test
    void nothingIsFetchedAheadIfThereIsOnlyOneAttempt() {
        var manyHandled = new CompletableFuture<Void>();
        var worker = consumersWith(1).work("mail", 1, message -> {
            if (dealt.get() > 200) manyHandled.complete(null);
        });
        try (worker) {
            assertThat(manyHandled).succeedsWithin(PATIENCE);
        }

        assertThat(mostAskedFor).hasValue(1);
    }

    private ConsumerClient consumersWith(int maxAttempts) {
        cluster.nodes.get(0).consumers = new ConsumersGrpc.AsyncService() {
            @Override
            public void receive(ConsumersWire.ReceiveRequest request, StreamObserver<ConsumersWire.Messages> out) {
                mostAskedFor.accumulateAndGet(request.getMax(), Math::max);
                var answer = ConsumersWire.Messages.newBuilder().setMaxAttempts(maxAttempts);
                for (int i = 0; i < request.getMax(); i++) {
                    int position = dealt.incrementAndGet();
                    answer.addMessagesBuilder()
                            .setReceipt((i == 0 && request.getMax() > 1 ? FIRST_OF_SEVERAL : "") + position)
                            .setAttempt(1)
                            .addEventsBuilder()
                            .setPosition(position)
                            .getEventBuilder()
                            .setType("Sold");
                }
                out.onNext(answer.build());
                out.onCompleted();
            }

            @Override
            public void nack(ConsumersWire.NackRequest request, StreamObserver<ConsumersWire.Settled> out) {
                givenBack.complete(request);
                out.onNext(ConsumersWire.Settled.getDefaultInstance());
                out.onCompleted();
            }
        };
        return cluster.connectAndSettle().consumers();
    }
}
