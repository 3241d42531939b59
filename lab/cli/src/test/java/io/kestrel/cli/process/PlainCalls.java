package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.await;
import static io.kestrel.cli.process.RealProcessTest.committed;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Calls to one node with no order, key of a command or worker, so that a release which knows none of those takes them too. */
final class PlainCalls implements AutoCloseable {
    private final Direct direct;
    private final ManagedChannel channel;

    PlainCalls(LocalNode node, Direct direct) {
        this.direct = direct;
        this.channel = ManagedChannelBuilder.forTarget(node.spec().grpc())
                .usePlaintext()
                .build();
    }

    Position append(Append append) {
        return committed(direct.settle(append)).first();
    }

    void put(ConsumerDefinition consumer) {
        repeat("the consumer", stub -> stub.put(ConsumerWire.toWire(consumer)).isInitialized());
    }

    void takeOneAndGiveItBack(String consumer) {
        var request = ConsumersWire.ReceiveRequest.newBuilder()
                .setConsumer(consumer)
                .setMax(10)
                .setWaitMillis(1000)
                .build();
        List<String> receipts = new ArrayList<>();
        repeat(
                "a message of " + consumer,
                stub -> receipts.addAll(stub.receive(request).getMessagesList().stream()
                        .map(message -> message.getReceipt())
                        .toList()));
        assertThat(receipts).hasSize(1);
        repeat(
                "the nack",
                stub -> stub.nack(ConsumerWire.toWire(consumer, receipts, Nack.UNHANDLED))
                        .isInitialized());
    }

    private void repeat(String what, Predicate<ConsumersGrpc.ConsumersBlockingStub> call) {
        await(what, () -> {
            try {
                return call.test(ConsumersGrpc.newBlockingStub(channel).withDeadlineAfter(RealProcessTest.PATIENCE));
            } catch (StatusRuntimeException failure) {
                if (failure.getStatus().getCode() != Status.Code.UNAVAILABLE) throw failure;
                return false;
            }
        });
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
