package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScopedWorkersTest extends SecureProcessTest {
    private static final Duration WAIT = Duration.ofSeconds(1);

    @Test
    void confirmationsThatFailHoldUpOnlyTheConsumersThatTheirTokenMayWorkFor() {
        startSecure(1);
        ManagedChannel mailer = channel(addToken("mailer", "append", "--read-types", "Mail*"));
        ManagedChannel anyWorker = channel(addToken("worker", "append"));
        KestrelClient kestrel = client();
        for (String name : List.of("Mails", "Payments")) {
            kestrel.consumers()
                    .put(ConsumerDefinition.of(name, Query.ofTypes(name)).orderBy("fan:"));
            for (int i = 0; i < 2; i++) committed(kestrel.append(Append.of(Event.of(name, "fan:ada"))));
            leaveADeadWorkerAtTheFirstMessage(name, kestrel, anyWorker);
        }

        await("the next payment", () -> {
            beginAConfirmationAndGiveUp(mailer);
            return !kestrel.consumers().receive("Payments", 1, WAIT).isEmpty();
        });

        assertThat(kestrel.consumers().receive("Mails", 1, WAIT)).isEmpty();
    }

    private void leaveADeadWorkerAtTheFirstMessage(String consumer, KestrelClient kestrel, ManagedChannel channel) {
        var calls = ConsumersGrpc.newBlockingStub(channel);
        var receive = ConsumersWire.ReceiveRequest.newBuilder()
                .setConsumer(consumer)
                .setWorker("dead")
                .setMax(1)
                .setWaitMillis(30_000);
        String receipt = calls.receive(receive.build()).getMessages(0).getReceipt();
        calls.confirm(ConsumersWire.ConfirmRequest.newBuilder()
                .setConsumer(consumer)
                .setWorker("dead")
                .addReceipts(receipt)
                .build());
        committed(kestrel.append(Append.of(Event.of("Done")).acknowledging(new Receipt(consumer, receipt))));
    }

    /** As a stream, so that its headers leave with no request. */
    private static void beginAConfirmationAndGiveUp(ManagedChannel channel) {
        channel.newCall(
                        ConsumersGrpc.getConfirmMethod().toBuilder()
                                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                                .build(),
                        CallOptions.DEFAULT.withDeadlineAfter(WAIT.toMillis(), TimeUnit.MILLISECONDS))
                .start(new ClientCall.Listener<>() {}, new Metadata());
    }
}
