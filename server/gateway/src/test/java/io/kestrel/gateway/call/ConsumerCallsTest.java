package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.gateway.MemoryStore;
import io.kestrel.gateway.access.AuditLog;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TokenState;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.api.EventStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receive, with the test in the leader's place. */
@Timeout(120)
class ConsumerCallsTest {
    private static final List<ConsumerMessage> ONE =
            List.of(new ConsumerMessage(new Receipt("mail", "1-1"), 1, List.of()));

    private final BlockingQueue<Caller> questions = new LinkedBlockingQueue<>();
    private final BlockingQueue<List<ConsumerMessage>> answers = new LinkedBlockingQueue<>();
    private final List<String> called = new CopyOnWriteArrayList<>();
    private final Consumers leader = proxy(Consumers.class, (_, method, arguments) -> {
        called.add(method.getName());
        if (!method.getName().equals("receive")) return null;
        questions.add((Caller) arguments[arguments.length - 1]);
        return new ReceivedMessages(answers.take(), "", 1, Duration.ofSeconds(1));
    });
    private final MemoryStore rest = new MemoryStore();
    private final AdmissionControl admission = new AdmissionControl(proxy(
            EventStore.class,
            (_, method, arguments) -> method.getName().equals("consumers") ? leader : method.invoke(rest, arguments)));
    private final Caller caller = Caller.within(1, Duration.ofMinutes(10));

    @Test
    void everyQuestionToTheLeaderHasTheCallsOwnDeadline() {
        answers.addAll(List.of(List.of(), List.of(), ONE));

        receive(false).join();

        assertThat(questions).hasSize(3).allMatch(question -> question.deadlineNanos() == caller.deadlineNanos());
    }

    @Test
    void aShutdownWaitsForTheQuestionAndItsAnswerCostsNoAttempt() throws InterruptedException {
        CompletableFuture<Void> call = receive(false);
        questions.take();

        Thread shutdown = Thread.startVirtualThread(() -> admission.drain(Duration.ofMinutes(10)));
        while (!admission.isClosing()) Thread.sleep(1);

        assertThat(shutdown.join(Duration.ofMillis(300))).isFalse();
        answers.add(ONE);
        shutdown.join();
        call.join();
        assertThat(called).doesNotContain("confirmHandOver");
    }

    /** The answer's headers and cursors are those of the history in which the call began. */
    @Test
    void messagesOfAHistoryThatWasEnteredDuringTheWaitAreGivenBack() throws InterruptedException {
        CompletableFuture<Void> call = receive(false);
        questions.take();

        rest.restore();
        answers.add(ONE);

        assertThatThrownBy(call::join)
                .hasCauseInstanceOf(UnavailableException.class)
                .hasMessageContaining("another history");
        assertThat(called).contains("giveBack").doesNotContain("confirmHandOver");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNodeConfirmsOnlyIfTheWorkerWillNot(boolean workerConfirms) {
        answers.add(ONE);

        receive(workerConfirms).join();

        assertThat(called.contains("confirmHandOver")).isNotEqualTo(workerConfirms);
    }

    private CompletableFuture<Void> receive(boolean confirms) {
        var permit = new Permit(TokenState.ANYONE, Grant.APPEND, "receive", null, new AuditLog());
        var calls = new ConsumerCalls(
                new ScopedStore(admission, permit, caller), admission.cursors().numbering(null), () -> {});
        var wanted = new ConsumerCalls.Receive(1, Duration.ofMinutes(1), confirms, "");
        return CompletableFuture.runAsync(
                () -> calls.receive("mail", wanted, () -> {}, _ -> {}), Thread::startVirtualThread);
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
