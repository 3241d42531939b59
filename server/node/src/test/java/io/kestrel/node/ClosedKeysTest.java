package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.api.EventStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A small group that repeats closed keys can have an answer that a small node cannot hold. */
@Timeout(180)
class ClosedKeysTest {
    private static final String TAG = "t".repeat(Limits.NAME_BYTES);
    private static final int KEYS = 64;

    /** It has room for the reasons of half of the keys, and not for all. */
    private final MemoryAccount small = new MemoryAccount(96 << 10, 36 << 10);

    @ParameterizedTest
    @EnumSource(names = {"LEADER", "FOLLOWER"})
    void aGroupWhoseAnswerCannotFitIsRefusedBeforeItIsJudgedAndItsHalvesAreAnswered(
            NodeStatus.Role role, @TempDir Path root) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            EventStore store = voters.node(voters.awaitOne(role)).store();
            List<Append> closed = IntStream.range(0, KEYS)
                    .mapToObj(key -> close(store, "key-" + key))
                    .toList();
            ScriptedNode.await(() -> store.lookUp(closed.getLast().key(), Consistency.FRESH, ScriptedNode.caller())
                    .handle((found, _) -> found != null && found.declined() != null)
                    .join());
            List<Append> members = new ArrayList<>(closed);
            members.addFirst(Append.of(Event.of("Sold")));

            assertThat(settle(store, members))
                    .allMatch(answer -> answer instanceof AppendResult.Refused refused
                            && refused.reason().contains("split the group"));
            assertThat(store.status().head().value()).isZero();

            assertThat(settle(store, closed.subList(0, KEYS / 2))).allMatch(AppendResult.Declined.class::isInstance);
            assertThat(settle(store, closed.subList(KEYS / 2, KEYS))).allMatch(AppendResult.Declined.class::isInstance);
        }
    }

    /** Returns a short append with the key. */
    private static Append close(EventStore store, String key) {
        Append overTheLimit = new Append(
                List.of(Event.of("Sold", TAG)),
                Condition.NONE,
                List.of(new Limit(Query.tagged(TAG), Query.ALL, 0)),
                key,
                false,
                false);
        ScriptedNode.await(() -> store.append(Group.of(overTheLimit), ScriptedNode.caller())
                        .join()
                        .getFirst()
                instanceof AppendResult.Declined);
        return Append.of(Event.of("Sold")).withKey(key);
    }

    /** Resends through any election, and requires that what the gateway must charge for the answer has been reserved. */
    private List<AppendResult> settle(EventStore store, List<Append> members) {
        while (true) {
            Charge charge = small.newGroup(true).newShare().open();
            List<AppendResult> answers = store.append(
                            new Group(Condition.NONE, members),
                            ScriptedNode.caller().holding(charge))
                    .join();
            long reservedBytes = charge.bytes();
            charge.release();
            ScriptedNode.await(() -> small.usedBytes() == 0);
            if (answers.getFirst() instanceof AppendResult.Unknown) continue;
            if (answers.getFirst() instanceof AppendResult.Refused refused
                    && !refused.reason().contains("closed keys")) continue;
            assertThat(reservedBytes)
                    .as("reserved for %s", answers.getFirst())
                    .isGreaterThanOrEqualTo(ReasonSize.toCharge(
                            answers.stream().mapToLong(ReasonSize::of).sum()));
            return answers;
        }
    }
}
