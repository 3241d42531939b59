package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.answerTo;
import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** A hold is made while slow clocks keep the log's time behind, and then that time leaps. A slow machine can only make it last longer. */
@Tag("slow")
class SlowClocksTest {
    private static final Duration HOLD = Duration.ofSeconds(6);

    @TempDir
    Path directory;

    private WholeNodes nodes;
    private long heldNanos;

    @BeforeEach
    void prepare(TestInfo test) {
        nodes = new WholeNodes(directory, test);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void aSlowVoterThatHasRestartedLearnsTheClockOfOneThatIsAway() {
        holdUnderASlowLeaderWithoutN3(List.of("n2"));

        lead("n1");

        assertThat(hasLasted()).isTrue();
    }

    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void ifNobodyKnowsThatClockTheLeapAtItsReturnDoesNotCount() {
        holdUnderASlowLeaderWithoutN3(List.of("n1", "n2"));

        nodes.start("n3");

        // Should it be elected at once, this is the case below, which takes entry format 6.
        assertThat(hasLasted() || nodes.leader().equals("n3")).isTrue();
    }

    @Test
    void norIfItReturnsAsTheOthersStart() {
        holdUnderASlowLeaderWithoutN3(List.of("n1", "n2"));
        List.of("n1", "n2").forEach(nodes::stop);

        List.of("n3", "n1").forEach(nodes::start);

        assertThat(hasLasted()).isTrue();
    }

    @Test
    void norIfTheSlowClockHasBeenCorrectedMeanwhile() {
        holdUnderASlowLeaderWithoutN3(List.of("n1", "n2"));
        nodes.clockErrors.clear();

        nodes.start("n3");

        assertThat(hasLasted()).isTrue();
    }

    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void votersWithNoNoteLearnOfAStepBackAndCountNoLeapWhenItIsUndone() throws IOException {
        nodes.found();
        nodes.sellThrough("n1", "seat:Z1");
        awaitAgreement(WholeNodes.VOTERS);
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, Duration.ofHours(-1)));
        letPass(HOLD);
        for (String id : WholeNodes.VOTERS) {
            nodes.stop(id);
            Files.delete(nodes.disk(id).resolve("clock"));
            nodes.start(id);
            awaitAgreement(List.of(id));
        }
        hold();

        nodes.clockErrors.clear();

        assertThat(hasLasted()).isTrue();
    }

    /** A voter stamps once it has heard the others. Its clock's thread may be slow to see that it is confirmed. */
    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void aStepBackJustAfterTheFirstStampIsKnownToo() {
        nodes.found();
        awaitAgreement(WholeNodes.VOTERS);
        WholeNodes.VOTERS.forEach(nodes::stop);
        // Or a note that is a millisecond ahead would pass for a step back, and so tell the time before this one.
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, Duration.ofMillis(200)));
        var isSlow = new AtomicBoolean(true);
        for (String id : List.of("n1", "n2"))
            nodes.start(
                    id,
                    (options, log, network, onFatal) ->
                            unconfirmedForTheClock(Consensus.open(options, log, network, onFatal), isSlow));
        nodes.sellThrough("n1", "seat:Z1");
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, Duration.ofHours(-1)));
        letPass(Duration.ofSeconds(1));
        isSlow.set(false);
        letPass(HOLD);
        hold();

        nodes.clockErrors.clear();

        assertThat(hasLasted()).isTrue();
    }

    @Test
    void aNacksDelayDoesNotBeginAgainWhileTheLogIsAhead() {
        Consumers consumers = nackAfterAStepBack();
        letPass(HOLD.minusSeconds(1));

        lead("n2");

        receive(consumers);
        assertThat(Duration.ofNanos(System.nanoTime() - heldNanos)).isBetween(HOLD, HOLD.plusSeconds(4));
    }

    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void norDoesItShortenANacksDelayUnderTheNextLeader() {
        Consumers consumers = nackAfterAStepBack();

        nodes.clockErrors.clear();
        letPass(Duration.ofMillis(1200));
        lead("n2");

        receive(consumers);
        assertThat(System.nanoTime() - heldNanos).isGreaterThan(leastNanos());
    }

    private Consumers nackAfterAStepBack() {
        nodes.found();
        Consumers consumers = nodes.node("n1").store().consumers();
        nodes.sellThrough("n1", "seat:A1");
        answerTo(() -> consumers.put(ConsumerDefinition.of("mail", Query.ALL), "key", ScriptedNode.caller()));
        awaitAgreement(WholeNodes.VOTERS);
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, Duration.ofHours(-1)));
        lead("n1");
        letPass(HOLD);
        await(() -> {
            List<String> receipt = List.of(receive(consumers).receipt().token());
            heldNanos = System.nanoTime();
            return answerTo(() -> consumers.settle("mail", receipt, Nack.failed("down", HOLD), ScriptedNode.caller()))
                    .isEmpty();
        });
        return consumers;
    }

    private static Consensus unconfirmedForTheClock(Consensus real, AtomicBoolean isSlow) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (isSlow.get()
                    && method.getName().equals("confirmed")
                    && Thread.currentThread().getName().equals("kestrel-clock")) return false;
            try {
                return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        return (Consensus)
                Proxy.newProxyInstance(Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, handler);
    }

    private static ConsumerMessage receive(Consumers consumers) {
        List<ConsumerMessage> received = new ArrayList<>();
        await(() -> received.addAll(answerTo(() -> consumers
                .receive("mail", 1, Duration.ofSeconds(1), ScriptedNode.caller())
                .messages())));
        return received.getFirst();
    }

    /** @param restarted these are all down at once */
    private void holdUnderASlowLeaderWithoutN3(List<String> restarted) {
        nodes.clockErrors.put("n2", Duration.ofSeconds(-50));
        nodes.found();
        awaitAgreement(List.of("n1", "n3"));
        nodes.sellThrough("n1", "seat:Z1");
        nodes.stop("n3");
        restarted.forEach(nodes::stop);
        restarted.forEach(nodes::start);
        lead("n2");
        letPass(HOLD);
        hold();
    }

    private void awaitAgreement(List<String> voters) {
        for (String id : voters) await(() -> ClockNote.in(nodes.disk(id)).agreed());
    }

    private void lead(String id) {
        await(() -> {
            String leader = nodes.leader();
            if (leader.equals(id)) return nodes.status(id).ready();
            return nodes.node(leader)
                    .administration()
                    .transferLeadership(id)
                    .handle((_, _) -> false)
                    .join();
        });
    }

    private void hold() {
        Group hold = Group.of(Append.of(Event.of("Held")).followedBy(FollowUp.after(HOLD, Event.of("Released"))));
        heldNanos = System.nanoTime();
        await(() -> nodes.node(nodes.leader())
                        .store()
                        .append(hold, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    /** Waits for the release. */
    private boolean hasLasted() {
        await(() -> nodes.status("n1").details().get("followUps") instanceof Map<?, ?> totals
                && Long.valueOf(1).equals(totals.get("committed")));
        return System.nanoTime() - heldNanos > leastNanos();
    }

    /** The log's time may be a second off, when a delay begins and when it ends. Measured time is exact. */
    private long leastNanos() {
        return HOLD.minusSeconds(nodes.format < EntryFormat.ELAPSED_TIME ? 2 : 0)
                .toNanos();
    }

    private static void letPass(Duration time) {
        long untilNanos = System.nanoTime() + time.toNanos();
        await(() -> System.nanoTime() - untilNanos > 0);
    }
}
