package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.node.api.Caller;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.sequencer.FindingsDigest;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The front is n2, and n1 leads. */
class WitnessesTest {
    private static final List<Member> VOTERS = Stream.of("n1", "n2", "n3", "n4")
            .map(id -> new Member(id, id, "", "", true))
            .toList();

    private final AtomicLong nanos = new AtomicLong();
    private final Map<String, CompletableFuture<byte[]>> calls = new HashMap<>();
    private final Deadlines deadlines = new Deadlines(
            stub(
                    NodeEnvironment.class,
                    (method, arguments) -> method.getName().equals("nanoTime")
                            ? nanos.get()
                            : method.invoke(NodeEnvironment.SYSTEM, arguments)),
            _ -> {});

    private final Witnesses witnesses = new Witnesses(
            stub(Consensus.class, (method, _) -> method.getName().equals("members") ? VOTERS : VOTERS.getFirst()),
            stub(Peers.class, (method, arguments) -> switch (method.getName()) {
                case "self" -> VOTERS.get(1);
                case "versionsAt" -> Versions.CURRENT;
                default -> calls.compute((String) arguments[0], (_, _) -> new CompletableFuture<>());
            }),
            deadlines);

    @AfterEach
    void stop() {
        deadlines.close();
    }

    @Test
    void afterAPauseAllOthersAreAskedAndTheFirstAnswerCounts() {
        for (int round = 0; round < 3; round++) {
            var notes = ask();
            assertThat(calls).containsOnlyKeys("n1", "n3", "n4");

            answerAfter(1, "n4");
            assertThat(notes.getNow(List.of())).extracting(Note::witness).containsExactly("n4");
            answerAfter(1, "n1");
            answerAfter(70, "n3");
            pass(1000);
        }
    }

    @Test
    void underLoadOnlyTheQuickestFollowerIsAskedUntilItFallsSilent() {
        var _ = ask();
        answerAfter(1, "n1");
        answerAfter(1, "n4");
        answerAfter(3, "n3");

        var unanswered = ask();
        assertThat(calls).containsOnlyKeys("n4");

        pass(50);
        assertThat(unanswered.join()).containsOnlyNulls();
        var _ = ask();
        assertThat(calls).hasSize(1).doesNotContainKey("n4");
    }

    private CompletableFuture<List<@Nullable Note>> ask() {
        calls.clear();
        var caller = new Caller(1, nanos.get() + TimeUnit.HOURS.toNanos(1));
        var pending = new PendingAppend(FlatGroup.of(Group.abandoning("key")), caller, nanos.get());
        return witnesses.ask(List.of(pending), ChainHead.EMPTY);
    }

    private void answerAfter(long millis, String witness) {
        pass(millis);
        var note = new Note(witness, 0, new FindingsDigest(0, 0, 0, 0, 0));
        Objects.requireNonNull(calls.get(witness))
                .complete(Note.toWire(List.of(note)).getFirst().toByteArray());
    }

    private void pass(long millis) {
        nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private interface Answerer {
        Object answer(Method method, Object[] arguments) throws ReflectiveOperationException;
    }

    private static <T> T stub(Class<T> type, Answerer answerer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answerer.answer(method, arguments)));
    }
}
