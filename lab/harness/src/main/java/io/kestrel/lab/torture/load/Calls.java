package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes calls and records them. Nothing reaches the cluster except through here or a {@link Subscriber}. */
final class Calls {
    static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int REMEMBERED = 2_048;
    private static final int FIRST_KEYS = 8;

    private final Doors doors;
    private final HistoryWriter history;
    private final AtomicLong highestSeen = new AtomicLong();
    private final LongAdder commits = new LongAdder();
    private final LongAdder attempts = new LongAdder();
    private final LongAccumulator newestCommitSentAt = new LongAccumulator(Math::max, Long.MIN_VALUE);
    /** Settled requests that are not recorded yet, since they may be sent again much later. */
    private final AtomicReferenceArray<@Nullable Exchange> remembered = new AtomicReferenceArray<>(REMEMBERED);

    private final List<String> firstKeys = new CopyOnWriteArrayList<>();

    private volatile boolean givingUp;

    Calls(Doors doors, HistoryWriter history) {
        this.doors = doors;
        this.history = history;
    }

    /** A position that is certainly committed, and is the head or near it. */
    long highestSeen() {
        return highestSeen.get();
    }

    long commits() {
        return commits.sum();
    }

    /** How many attempts at an append have ended. */
    long attempts() {
        return attempts.sum();
    }

    /** @param time by the history's clock */
    boolean hasCommittedOneSentAfter(long time) {
        return newestCommitSentAt.get() > time;
    }

    /** Of the first few appends that committed. */
    List<String> firstKeys() {
        return firstKeys;
    }

    boolean isGivingUp() {
        return givingUp;
    }

    /** Sends a request through any door, sometimes through two at once, and returns its first member's answer. */
    @Nullable
    AppendResult send(Exchange exchange, Dice dice) {
        CompletableFuture<Void> twin = CompletableFuture.completedFuture(null);
        if (dice.percent(8)) {
            Dice own = dice.split();
            twin = CompletableFuture.runAsync(
                    () -> attempt(exchange, doors.any(own), timeout(own)), Thread::startVirtualThread);
        }
        attempt(exchange, doors.any(dice), timeout(dice));
        twin.join();
        settle(exchange, dice);
        if (dice.percent(5) && exchange.isSettled()) attempt(exchange, doors.any(dice), TIMEOUT);
        AppendResult outcome = exchange.outcome();
        Exchange done = dice.percent(10) && exchange.isSettled()
                ? remembered.getAndSet(dice.below(REMEMBERED), exchange)
                : exchange;
        if (done != null) record(done);
        return outcome;
    }

    /** Makes the first attempt through this door. Returns whether that attempt was acknowledged. */
    boolean sendThrough(Door door, Exchange exchange, Dice dice) {
        boolean committed = attempt(exchange, door, TIMEOUT);
        settle(exchange, dice);
        record(exchange);
        return committed;
    }

    /** Unlike others, it is not dropped if it has only been refused. */
    void sendUntilJudged(Door first, Exchange exchange, Dice dice) {
        attempt(exchange, first, TIMEOUT);
        while (!exchange.isSettled() && !givingUp) settle(exchange, dice);
        record(exchange);
    }

    /** One attempt, after which the caller must {@link #settle} and {@link #record} the exchange. */
    boolean attempt(Exchange exchange, Door door, Duration timeout) {
        long sentAt = history.now();
        List<AppendResult> results = exchange.attempt(door, timeout, history);
        attempts.increment();
        for (AppendResult result : results) {
            if (!(result instanceof AppendResult.Committed committed)) continue;
            saw(committed.last());
            if (committed.duplicate()) continue;
            commits.increment();
            newestCommitSentAt.accumulate(sentAt);
        }
        boolean acknowledged = results.getFirst() instanceof AppendResult.Committed;
        if (acknowledged && firstKeys.size() < FIRST_KEYS)
            firstKeys.add(exchange.group().members().getFirst().key());
        return acknowledged;
    }

    /** Half of the refused requests are dropped, for only then would a Refused that was applied show in the log. */
    void settle(Exchange exchange, Dice dice) {
        while (!exchange.isSettled() && !givingUp && !(exchange.wasOnlyRefused() && dice.percent(50))) {
            dice.pause(20, 400);
            attempt(exchange, doors.any(dice), TIMEOUT);
        }
    }

    void record(Exchange exchange) {
        history.record(exchange.toFact());
    }

    /** Sends an old request again, and returns it, if one is at hand. */
    Optional<Exchange> resendAnOldRequest(Dice dice) {
        Exchange old = remembered.getAndSet(dice.below(REMEMBERED), null);
        if (old == null) return Optional.empty();
        attempt(old, doors.any(dice), TIMEOUT);
        record(old);
        return Optional.of(old);
    }

    Optional<ReadResult> read(Read read, Dice dice) {
        return read(doors.any(dice), read);
    }

    Optional<ReadResult> read(Door door, Read read) {
        var question = new Fact.Question(false, Facts.reach(read.consistency()));
        return ask(door, question, () -> door.read(read, TIMEOUT), (call, result) -> {
            saw(result.head());
            List<Fact.Selected> selections = IntStream.range(
                            0, read.selections().size())
                    .mapToObj(i -> Facts.selected(
                            read.selections().get(i), result.matches().get(i)))
                    .toList();
            history.record(
                    new Fact.Reading(call, question.reach(), result.head().value(), selections));
        });
    }

    void lookUp(String key, Consistency consistency, Dice dice) {
        lookUp(doors.any(dice), key, consistency);
    }

    /** Returns whether it was answered. */
    boolean lookUp(Door door, String key, Consistency consistency) {
        return find(door, key, consistency).isPresent();
    }

    Optional<KeyLookup> find(Door door, String key, Consistency consistency) {
        var question = new Fact.Question(true, Facts.reach(consistency));
        return ask(door, question, () -> door.lookUp(key, consistency, TIMEOUT), (call, result) -> {
            AppendResult.Committed found = result.committed();
            history.record(new Fact.LookUp(
                    call,
                    question.reach(),
                    key,
                    result.head().value(),
                    found == null ? 0 : found.first().value(),
                    found == null ? 0 : found.last().value(),
                    result.declined() == null ? null : Facts.ground(result.declined())));
        });
    }

    /** One attempt, through any door. */
    void abandon(String key, Dice dice) {
        Door door = doors.any(dice);
        long start = history.now();
        Answer answer = Facts.answer(door.abandon(key, timeout(dice)));
        history.record(new Fact.Abandon(new Call(door.node(), door.route(), start, history.now()), key, answer));
    }

    /** One call that leaves the key to the node, as a client of another store would. Nobody can settle it. */
    void sendWithoutKey(List<Event> events, Dice dice) {
        KeylessDoor door = doors.anyKeyless(dice);
        long start = history.now();
        Answer given = door.append().apply(events);
        var call = new Call(door.node(), door.route(), start, history.now());
        Answer answer = withPositions(given);
        var attempt = new Fact.Attempt(call, KeylessDoor.TIMEOUT.toMillis(), List.of(answer), true);
        Fact.Member member = Facts.member(Append.of(events).withKey(""), attempt.answers(), false);
        history.record(new Fact.Request(List.of(), List.of(member), List.of(attempt)));
        if (answer instanceof Answer.Committed committed) saw(Position.of(committed.last()));
    }

    /** UmaDB's protocol and /dcb answer with a cursor. */
    private Answer withPositions(Answer answer) {
        if (!(answer instanceof Answer.Committed(long first, long last, boolean duplicate))) return answer;
        return doors.positionOf(last)
                .<Answer>map(at -> new Answer.Committed(at.value() - (last - first), at.value(), duplicate))
                .orElseGet(() -> new Answer.Unknown("no node gave the position of the cursor " + last));
    }

    /** One attempt. Empty unless it was acknowledged, with the position after which the change holds. */
    Optional<Position> attempt(RuleChange change, Dice dice) {
        RuleDoor door = doors.anyForRules(dice);
        return ask(door.node(), door.route(), null, () -> door.change(change, timeout(dice)), (_, _) -> {});
    }

    void listRules(Dice dice) {
        RuleDoor door = doors.anyForRules(dice);
        ask(
                door.node(),
                door.route(),
                null,
                () -> door.rules(TIMEOUT),
                (call, rules) -> history.record(
                        new Fact.RuleList(call, rules.stream().map(Facts::rule).toList())));
    }

    void askForStatus(DirectDoor door) {
        ask(door, null, () -> door.handle().status(TIMEOUT).join(), (call, status) -> {
            if (status.ready())
                history.record(new Fact.Ready(call, status.head().value(), vouchedPathTo(status)));
        });
    }

    private static String vouchedPathTo(NodeStatus status) {
        return status.ancestors().reversed().stream()
                        .filter(ancestor -> ancestor.followers() == Ancestor.Followers.EVERYONE)
                        .map(ancestor -> ancestor.history() + "/")
                        .collect(Collectors.joining())
                + status.history();
    }

    /** From now on requests are recorded as they stand, settled or not. */
    void giveUp() {
        givingUp = true;
    }

    void recordRemembered() {
        for (int i = 0; i < REMEMBERED; i++) {
            Exchange old = remembered.getAndSet(i, null);
            if (old != null) record(old);
        }
    }

    private <T> Optional<T> ask(
            Door door, Fact.@Nullable Question question, Supplier<T> attempt, BiConsumer<Call, T> recorder) {
        return ask(door.node(), door.route(), question, attempt, recorder);
    }

    private <T> Optional<T> ask(
            String node,
            Call.Route route,
            Fact.@Nullable Question question,
            Supplier<T> attempt,
            BiConsumer<Call, T> recorder) {
        long start = history.now();
        T answer;
        try {
            answer = attempt.get();
        } catch (CompletionException | UnavailableException | InvalidRequestException | UncheckedIOException e) {
            Throwable cause = Causes.unwrap(e);
            history.record(
                    new Fact.Unanswered(new Call(node, route, start, history.now()), question, cause.toString()));
            if (cause instanceof InvalidRequestException) {
                history.observe(Promise.INVALID_IS_TRUE, false, node + " called a question invalid: " + cause);
            }
            return Optional.empty();
        }
        recorder.accept(new Call(node, route, start, history.now()), answer);
        return Optional.of(answer);
    }

    /** A few deadlines are so short that they pass while the append is on its way. */
    static Duration timeout(Dice dice) {
        return dice.percent(5) ? Duration.ofMillis(dice.between(1, 20)) : TIMEOUT;
    }

    private void saw(Position position) {
        if (position.value() > highestSeen.get()) highestSeen.accumulateAndGet(position.value(), Math::max);
    }
}
