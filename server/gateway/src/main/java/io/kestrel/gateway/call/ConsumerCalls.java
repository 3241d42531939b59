package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Limits;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call about consumers, in either protocol. It checks the request, takes its numbers as sent, and blocks. See {@link Consumers}. */
public final class ConsumerCalls {
    /** A deadline that lies this far beyond the wait leaves time for the last question to the leader. */
    private static final long LAST_QUESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long LONG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * @param confirms whether the worker will say that it has the messages. If not, their attempts begin when they are sent.
     * @param worker its name, or empty
     */
    public record Receive(int max, Duration patience, boolean confirms, String worker) {
        public Receive {
            confirms |= !worker.isEmpty();
        }
    }

    private final Consumers store;
    private final Caller caller;
    private final ScopedStore scoped;
    private final Permit permit;
    private final Numbering numbering;
    private final Runnable requireOpen;

    /** @param requireOpen throws once the client has gone, or its token has been revoked */
    ConsumerCalls(ScopedStore scoped, Numbering numbering, Runnable requireOpen) {
        this.store = scoped.admission().store().consumers();
        store.requireAvailable();
        this.caller = scoped.caller();
        this.scoped = scoped;
        this.numbering = numbering;
        numbering.requireCurrent();
        this.permit = scoped.permit();
        this.requireOpen = requireOpen;
    }

    public boolean put(ConsumerDefinition consumer, @Nullable String key) {
        ConsumerLimits.validate(consumer);
        ScopeCheck.require(permit, "query", consumer.query());
        allowed(consumer.name());
        return store.put(consumer.after(numbering.position("after", consumer.after())), valid(key), caller);
    }

    public boolean delete(String consumer, @Nullable String key) {
        return store.delete(allowed(consumer), valid(key), caller);
    }

    /** Those that the token may work for. */
    public List<ConsumerStatus> list() {
        return store.list(permit.scope().reads()::confines, caller);
    }

    public Optional<ConsumerStatus> find(String consumer) {
        return store.find(allowed(consumer), caller);
    }

    /**
     * It answers by the call's deadline. If the wait leaves no room for that, the call's timeout bounds each question to the leader.
     *
     * @param whileWaiting runs several times a second once the wait has turned out long, to show a proxy that the call lives
     * @param answer sends the messages to the worker
     */
    public void receive(String consumer, Receive wanted, Runnable whileWaiting, Consumer<ReceivedMessages> answer) {
        Duration wait = wanted.patience();
        ConsumerLimits.validateReceive(wanted.max(), wait);
        ConsumerLimits.validateWorker(wanted.worker());
        if (!wait.isZero()) scoped.admission().requireRoomToStay(permit.token());
        allowed(consumer, Consistency.ANY);
        long timeoutNanos = caller.nanosLeft();
        boolean keepsDeadline = timeoutNanos - wait.toNanos() >= LAST_QUESTION_NANOS;
        long beganNanos = System.nanoTime();
        long untilNanos = beganNanos + wait.toNanos();
        AdmissionControl admission = scoped.admission();
        while (true) {
            if (System.nanoTime() - beganNanos > LONG_WAIT_NANOS) whileWaiting.run();
            var asking = keepsDeadline
                    ? caller
                    : new Caller(caller.client(), System.nanoTime() + timeoutNanos, caller.charge());
            // A shutdown waits for one question, or the leader would deal to a node that has gone.
            admission.admit();
            try {
                ReceivedMessages received = store.receive(
                        consumer,
                        wanted.worker(),
                        wanted.max(),
                        Duration.ofNanos(Math.max(0, untilNanos - System.nanoTime())),
                        asking);
                requireWanted(consumer, received.messages());
                if (received.messages().isEmpty() && System.nanoTime() - untilNanos < 0) continue;
                handOver(consumer, received, answer);
                // A node that is closing may cut the answer off.
                if (!wanted.confirms() && !admission.isClosing()) store.confirmHandOver(consumer, received.messages());
                return;
            } finally {
                admission.markAnswered();
            }
        }
    }

    private void requireWanted(String consumer, List<ConsumerMessage> messages) {
        try {
            requireOpen.run();
            numbering.requireCurrent();
            requireReadable(messages);
        } catch (RuntimeException gone) {
            store.giveBack(consumer, messages);
            throw gone;
        }
    }

    private void handOver(String consumer, ReceivedMessages received, Consumer<ReceivedMessages> answer) {
        try {
            answer.accept(received);
        } catch (RuntimeException unsent) {
            store.giveBack(consumer, received.messages());
            throw unsent;
        }
    }

    public Consumers.Confirmed confirm(String consumer, String worker, String echo, List<String> receipts) {
        ConsumerLimits.validate(receipts);
        ConsumerLimits.validateWorker(worker);
        return store.confirm(allowed(consumer, Consistency.ANY), worker, echo, receipts, caller);
    }

    /** @param nack null to acknowledge */
    public List<String> settle(String consumer, List<String> receipts, @Nullable Nack nack) {
        ConsumerLimits.validate(receipts);
        if (nack != null) ConsumerLimits.validate(nack);
        return store.settle(allowed(consumer, Consistency.ANY), receipts, nack, caller);
    }

    public List<ParkedMessage> parked(String consumer, Position after, Consistency consistency) {
        List<ParkedMessage> page =
                store.parked(allowed(consumer, consistency), numbering.position("after", after), consistency, caller);
        long bytes = page.stream()
                .mapToLong(parked -> 128 + 3L * parked.error().length())
                .sum();
        if (!AnswerSize.tryCharge(caller.charge(), bytes)) throw AdmissionControl.overloaded();
        return page;
    }

    public long replay(String consumer, @Nullable Position position, @Nullable String key) {
        return store.replay(
                allowed(consumer),
                position == null ? null : numbering.position("position", position),
                valid(key),
                caller);
    }

    public long discard(String consumer, Position position, @Nullable String key) {
        return store.discard(allowed(consumer), numbering.position("position", position), valid(key), caller);
    }

    private static @Nullable String valid(@Nullable String key) {
        if (key != null) Limits.validateKey(key);
        return key;
    }

    /** The consumer may have been replaced by another of its name since it was checked. */
    private void requireReadable(List<ConsumerMessage> messages) {
        if (permit.readsEverything()) return;
        for (ConsumerMessage message : messages) {
            for (StoredEvent stored : message.events()) {
                if (!permit.scope().reads().contains(stored.event().type())) throw scoped.foreignConsumer();
            }
        }
    }

    private String allowed(String consumer) {
        return allowed(consumer, Consistency.FRESH);
    }

    private String allowed(String consumer, Consistency consistency) {
        ConsumerLimits.validateName(consumer);
        try {
            if (!permit.readsEverything())
                scoped.requireConsumer(consumer, consistency).join();
        } catch (CompletionException failure) {
            throw AdmissionControl.explain(failure);
        }
        return consumer;
    }
}
