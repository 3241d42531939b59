package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Picking;
import io.kestrel.lab.check.PoolModel;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Rule;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request and every attempt to send it. Several threads may send it at once. */
final class Exchange {
    private final Group group;
    private final int committedEarlier;
    private final AtomicBoolean markNextAttempt = new AtomicBoolean();
    private final List<Fact.Attempt> attempts = new CopyOnWriteArrayList<>();
    private volatile @Nullable AppendResult outcome;
    private final List<List<String>> picked = new CopyOnWriteArrayList<>();
    private @Nullable Picking pools;

    Exchange(Append append) {
        this(Group.of(append), -1);
    }

    /** @param committedEarlier the member that repeats an append already acknowledged, or -1 */
    Exchange(Group group, int committedEarlier) {
        this.group = group;
        this.committedEarlier = committedEarlier;
    }

    /** Its first attempt says that the key was never sent before. That must be the only one until it has ended. */
    static Exchange neverSent(Append append) {
        var exchange = new Exchange(append);
        exchange.markNextAttempt.set(true);
        return exchange;
    }

    /** @param rows of the pools that its pick names */
    static Exchange picking(Append append, List<List<String>> rows, Rule rule) {
        var exchange = new Exchange(append);
        int count = Objects.requireNonNull(append.extras().pick()).count();
        exchange.pools = new Picking(rows, count, Facts.rule(rule), exchange.picked);
        return exchange;
    }

    Group group() {
        return group;
    }

    /** The first member's final answer, once it has one. */
    @Nullable
    AppendResult outcome() {
        return outcome;
    }

    List<AppendResult> attempt(Door door, Duration timeout, HistoryWriter history) {
        var append = door.prepareToAppend();
        boolean marked = markNextAttempt.getAndSet(false);
        Group sent = marked ? Group.of(group.members().getFirst().withNeverSent(true)) : group;
        long start = history.now();
        List<AppendResult> results = append.apply(sent, timeout);
        var call = new Call(door.node(), door.route(), start, history.now());
        List<Answer> answers = results.stream().map(Facts::answer).toList();
        if (pools != null && results.getFirst() instanceof AppendResult.Committed done) picked.add(done.picked());
        attempts.add(new Fact.Attempt(call, timeout.toMillis(), answers, marked));
        if (answers.getFirst().settles()) outcome = results.getFirst();
        return results;
    }

    boolean isSettled() {
        return IntStream.range(0, group.members().size())
                .allMatch(member -> attempts.stream()
                        .anyMatch(attempt -> attempt.answers().get(member).settles()));
    }

    boolean wasOnlyRefused() {
        return attempts.stream()
                .flatMap(attempt -> attempt.answers().stream())
                .allMatch(Answer.Refused.class::isInstance);
    }

    Fact.Request toFact() {
        if (pools instanceof Picking pick) {
            Append sent = group.members().getFirst();
            List<Event> events = picked.isEmpty() ? List.of() : PoolModel.expand(sent.events(), picked.getFirst());
            Append committed = events.isEmpty() ? sent : Append.of(events).withKey(sent.key());
            List<Answer> answers = attempts.stream()
                    .map(attempt -> attempt.answers().getFirst())
                    .toList();
            return new Fact.Request(
                    List.of(), List.of(Facts.member(committed, answers, false).picking(pick)), List.copyOf(attempts));
        }
        List<Fact.Member> members = IntStream.range(0, group.members().size())
                .mapToObj(member -> Facts.member(
                        group.members().get(member),
                        attempts.stream()
                                .map(attempt -> attempt.answers().get(member))
                                .toList(),
                        member == committedEarlier))
                .toList();
        return new Fact.Request(Facts.guards(group.shared()), members, List.copyOf(attempts));
    }
}
