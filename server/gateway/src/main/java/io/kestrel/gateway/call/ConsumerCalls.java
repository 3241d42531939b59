package io.kestrel.gateway.call;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call about consumers, in either protocol. It checks the request, and blocks. See {@link Consumers}. */
public final class ConsumerCalls {
    private final Consumers store;
    private final Caller caller;
    private final Runnable requireOpen;

    /** @param requireOpen throws once the client has gone, or its token has been revoked */
    ConsumerCalls(Consumers store, Caller caller, Runnable requireOpen) {
        store.requireAvailable();
        this.store = store;
        this.caller = caller;
        this.requireOpen = requireOpen;
    }

    public boolean put(ConsumerDefinition consumer) {
        ConsumerLimits.validate(consumer);
        return store.put(consumer, caller);
    }

    public boolean delete(String consumer) {
        return store.delete(valid(consumer), caller);
    }

    public List<ConsumerStatus> list() {
        return store.list(caller);
    }

    /** The call's timeout bounds each question to the leader, and not the wait. */
    public List<ConsumerMessage> receive(String consumer, int max, Duration wait) {
        ConsumerLimits.validateReceive(max, wait);
        long timeoutNanos = caller.nanosLeft();
        long untilNanos = System.nanoTime() + wait.toNanos();
        while (true) {
            var asking = new Caller(caller.client(), System.nanoTime() + timeoutNanos, caller.charge());
            List<ConsumerMessage> messages = store.receive(
                    valid(consumer), max, Duration.ofNanos(Math.max(0, untilNanos - System.nanoTime())), asking);
            try {
                requireOpen.run();
            } catch (RuntimeException gone) {
                List<String> receipts = messages.stream()
                        .map(message -> message.receipt().token())
                        .toList();
                if (!receipts.isEmpty()) store.settle(consumer, receipts, Nack.UNHANDLED, asking);
                throw gone;
            }
            if (!messages.isEmpty() || System.nanoTime() - untilNanos >= 0) return messages;
        }
    }

    /** @param nack null to acknowledge */
    public List<String> settle(String consumer, List<String> receipts, @Nullable Nack nack) {
        ConsumerLimits.validate(receipts);
        if (nack != null) ConsumerLimits.validate(nack);
        return store.settle(valid(consumer), receipts, nack, caller);
    }

    public List<ParkedMessage> parked(String consumer, Position after) {
        List<ParkedMessage> page = store.parked(valid(consumer), after, caller);
        long bytes = page.stream()
                .mapToLong(parked -> 128 + 3L * parked.error().length())
                .sum();
        if (!AnswerSize.tryCharge(caller.charge(), bytes)) throw AdmissionControl.overloaded();
        return page;
    }

    public long replay(String consumer, @Nullable Position position) {
        return store.replay(valid(consumer), position, caller);
    }

    public long discard(String consumer, Position position) {
        return store.discard(valid(consumer), position, caller);
    }

    private static String valid(String consumer) {
        ConsumerLimits.validateName(consumer);
        return consumer;
    }
}
