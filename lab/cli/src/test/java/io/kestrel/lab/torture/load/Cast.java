package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.Stage;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The fault run's clients, for a scene. Every call is recorded as the load's are. */
public final class Cast implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** An order of this many events, each with this many long tags, has twice what a tiny index keeps in memory. */
    private static final int BULKY_EVENTS = 5;

    private static final int BULKY_TAGS = 50;

    final HistoryWriter history;
    final Doors doors;
    final Calls calls;
    final Vocabulary words = new Vocabulary();
    final Dice dice = new Dice(0);

    public Cast(List<Target> targets, HistoryWriter history) {
        this.history = history;
        doors = new Doors(targets, Keyring.empty(), 1, what -> history.observe(Promise.INVALID_IS_TRUE, false, what));
        calls = new Calls(doors, history);
    }

    /** Returns its position. */
    public long sell(String node) {
        return commit(doors.to(node, dice), append(event("Sold"))).last().value();
    }

    public List<String> newSeats(int count) {
        return dice.several(count, count, () -> words.unique("seat:"));
    }

    /** Each completes with whether its sale has committed. */
    public List<CompletableFuture<Boolean>> sellAtOnce(List<String> seats, String node) {
        Door door = doors.to(node, dice);
        return seats.stream()
                .map(seat -> new Exchange(saleOf(seat)))
                .map(sale -> CompletableFuture.supplyAsync(
                        () -> send(door, sale) instanceof AppendResult.Committed, Thread::startVirtualThread))
                .toList();
    }

    public void sendBulk() {
        Supplier<Event> bulky = () -> words.event(
                dice, "Viewed", dice.several(BULKY_TAGS, BULKY_TAGS, () -> words.unique("bulk:") + noise()));
        commit(door(), words.append(dice, dice.several(BULKY_EVENTS, BULKY_EVENTS, bulky)));
    }

    /** Empty if the node gives no answer. */
    public Optional<Long> freshHead(String node) {
        return calls.read(doors.to(node, dice), Read.of(Selection.latest(Query.ALL)))
                .map(read -> read.head().value());
    }

    @Override
    public void close() {
        calls.giveUp();
        doors.close();
    }

    /** To the first voter. */
    DirectDoor door() {
        return doors.to(doors.nodes().getFirst(), dice);
    }

    Event event(String type, String... tags) {
        return words.event(dice, type, List.of(tags));
    }

    Append append(Event... events) {
        return words.append(dice, List.of(events));
    }

    Append saleOf(String seat) {
        return words.append(dice, List.of(event("Sold", seat)), Clause.noneEver(Query.tagged(seat)));
    }

    AppendResult.Committed commit(Door door, Append append) {
        AppendResult answer = send(door, new Exchange(append));
        if (answer instanceof AppendResult.Committed committed) return committed;
        throw new AssertionError("The scene needs this append, whose answer was " + answer);
    }

    AppendResult send(Append... members) {
        return send(door(), new Exchange(new Group(Condition.NONE, List.of(members)), -1));
    }

    AppendResult send(Door door, Exchange exchange) {
        AppendResult answer = untilJudged(door, exchange);
        calls.record(exchange);
        return answer;
    }

    /** Sends it until one of these attempts gets a final answer, whatever earlier ones got. The caller records it. */
    AppendResult untilJudged(Door door, Exchange exchange) {
        return untilJudged(door, exchange, TIMEOUT);
    }

    AppendResult untilJudged(Door door, Exchange exchange, Duration timeout) {
        Patience.within(Stage.PATIENCE, () -> {
            calls.attempt(exchange, door, timeout);
            return exchange.toFact().attempts().getLast().answers().stream().allMatch(Answer::settles);
        });
        return Objects.requireNonNull(exchange.outcome(), "an append of the scene got no final answer");
    }

    /** Empty if the node gives no answer. */
    Optional<Long> count(Query query) {
        return calls.read(door(), Read.of(Selection.count(query)))
                .map(read -> read.first().count());
    }

    /** It fills a segment even if that is compressed. */
    private String noise() {
        byte[] bytes = new byte[250];
        dice.random().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
