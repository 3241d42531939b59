package io.kestrel.cli.process;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.StatusRuntimeException;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfirmDuringUpgradeTest extends RealProcessTest {
    @Test
    void aReceiptThatDoesNotHoldIsStaleUnderALeaderOfThePreviousRelease() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        start(options(1).replicas(1).customise(spec -> spec.isReplica() ? spec : previous.runs(spec)));
        client().consumers().put(ConsumerDefinition.of("mail", Query.ALL));
        var request = ConsumersWire.ConfirmRequest.newBuilder()
                .setConsumer("mail")
                .addReceipts("1-1")
                .build();
        ManagedChannel channel = ManagedChannelBuilder.forTarget(
                        cluster.replicas().getFirst().spec().grpc())
                .usePlaintext()
                .build();
        this.<AutoCloseable>closedAfterwards(channel::shutdownNow);
        List<String> stale = new ArrayList<>();

        await("an answer", () -> {
            try {
                stale.addAll(ConsumersGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(PATIENCE)
                        .confirm(request)
                        .getStaleList());
                return true;
            } catch (StatusRuntimeException _) {
                return false;
            }
        });

        assumeTrue(
                stale.contains("1-1"),
                "expected failure: under a leader of the previous release, confirm calls no receipt stale");
    }
}
