package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Facts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.ToWire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group or a lone append, which a client sends until it is settled, with every answer that it got. */
final class Order {
    private static final int GIVE_UP_ODDS = 3;
    private static final int SECOND_COPY_ODDS = 10;
    private static final int REPEAT_ODDS = 8;

    private final World world;
    private final Doors doors;
    private final List<Fact.Attempt> attempts = new ArrayList<>();
    private final long sentMicros;
    private Group group;
    private Consumer<List<Answer>> whenSettled = _ -> {};
    private Doors.@Nullable Connection connection;
    private @Nullable Order predecessor;
    private boolean isOrdered;
    private long number;
    private int underWay;
    private boolean isOver;

    Order(World world, Doors doors, Group group) {

        this.world = world;
        this.doors = doors;
        this.group = group;
        this.sentMicros = world.time.micros();
    }

    Order then(Consumer<List<Answer>> action) {
        whenSettled = action;
        return this;
    }

    /** It goes out at once, and names the other for as long as that is unsettled. */
    Order inOrderAfter(@Nullable Order earlier) {
        isOrdered = true;
        predecessor = earlier;
        connection = earlier == null ? doors.connect() : earlier.connection;
        return this;
    }

    Order through(Doors.Connection first) {
        connection = first;
        return this;
    }

    boolean isOver() {
        return isOver && underWay == 0;
    }

    Append first() {
        return group.members().getFirst();
    }

    void send() {
        attempt();
        if (!isOrdered && !first().neverSent() && world.strikes(SECOND_COPY_ODDS))
            attemptAfter(world.dice.micros(50, 20_000));
    }

    private void attemptAfter(long nanos) {
        underWay++;
        world.time.after(nanos, () -> {
            underWay--;
            attempt();
        });
    }

    private void attempt() {
        Doors.Connection to = connection == null ? doors.connect() : connection;
        if (!isOrdered || !attempts.isEmpty()) connection = null;
        FlatGroup flat = asTheGatewayHasIt();
        boolean neverSent = first().neverSent();
        underWay++;
        world.tell(() -> first().key() + " goes to " + to.node().machine + (attempts.isEmpty() ? ": " + group : ""));
        doors.call(
                to,
                RequestSize.of(flat),
                nextOrder(),
                caller -> to.node().appends.append(flat, caller),
                reply -> onReply(reply, neverSent));
    }

    private FlatGroup asTheGatewayHasIt() {
        if (first().isAbandon()) return FlatGroup.of(group);
        if (group.members().size() > 1) {
            Limits.validate(group);
            return FlatGroup.of(group);
        }
        Limits.validate(first());
        byte[] bytes = ToWire.append(first()).toByteArray();
        return FlatGroup.read(bytes, 0, bytes.length, true);
    }

    private @Nullable CallOrder nextOrder() {
        if (!isOrdered) return null;
        number = world.dice.any();
        List<Long> unsettled = new ArrayList<>();
        for (Order earlier = predecessor; earlier != null; earlier = earlier.predecessor) {
            if (!earlier.isOver) unsettled.add(earlier.number);
        }
        return CallOrder.of(number, unsettled);
    }

    private void onReply(Doors.Reply<List<AppendResult>> reply, boolean neverSent) {
        underWay--;
        List<Answer> answers = reply.result() instanceof List<AppendResult> results
                ? results.stream().map(Facts::answer).toList()
                : Collections.nCopies(
                        group.members().size(),
                        reply.failure() instanceof UnavailableException full
                                ? new Answer.Refused(String.valueOf(full.getMessage()))
                                : new Answer.Unknown("its node died"));
        world.tell(() -> first().key() + " hears from " + reply.call().node() + ": " + answers);
        attempts.add(new Fact.Attempt(reply.call(), reply.timeoutMillis(), answers, neverSent));
        if (answers.getFirst() instanceof Answer.Refused(String reason))
            world.count("refused: " + reason.replaceAll("\\d+", "N"));
        if (isOver) return;
        if (answers.stream().allMatch(Answer::settles)) {
            isOver = true;
            if (!neverSent && !isOrdered && world.strikes(REPEAT_ODDS)) attemptAfter(world.dice.micros(50, 300_000));
            whenSettled.accept(answers);
        } else if (!isOrdered && underWay == 0 && wasOnlyRefused() && world.strikes(GIVE_UP_ODDS)) {
            // Only then can the checker tell whether a refusal was true.
            isOver = true;
        } else if (underWay == 0) {
            if (neverSent) group = Group.of(first().withNeverSent(false));
            if (isOrdered) connection = null;
            attemptAfter(world.dice.millis(1, 20) * Math.min(attempts.size(), 20));
        }
    }

    private boolean wasOnlyRefused() {
        return attempts.stream()
                .flatMap(attempt -> attempt.answers().stream())
                .allMatch(Answer.Refused.class::isInstance);
    }

    /** @param positions of the log's events, by their digests */
    void record(Map<Long, Long> positions, boolean trustsMissedEvents) {
        if (attempts.isEmpty()) return;
        if (first().isAbandon()) {
            for (Fact.Attempt attempt : attempts)
                world.facts.add(new Fact.Abandon(
                        attempt.call(), first().key(), attempt.answers().getFirst()));
            return;
        }
        List<Fact.Member> members = new ArrayList<>();
        for (Append append : group.members()) {
            int index = members.size();
            members.add(Facts.member(
                    append,
                    attempts.stream()
                            .map(attempt -> attempt.answers().get(index))
                            .toList(),
                    false));
            if (append.extras().followUp() instanceof FollowUp followUp)
                world.facts.add(new Fact.Scheduled(
                        Facts.digest(append.events().getLast()),
                        sentMicros,
                        followUp.delay().toMillis(),
                        followUp.events().stream().mapToLong(Facts::digest).toArray(),
                        followUp.unless() == null ? null : Facts.filter(followUp.unless())));
        }
        world.facts.add(new Fact.Request(
                Facts.guards(group.shared()),
                members,
                trustsMissedEvents
                        ? attempts
                        : attempts.stream().map(Order::withoutMissedEvents).toList()));
        long own = positionIn(positions);
        if (own != 0 && predecessor instanceof Order earlier) {
            world.count("ordered: one committed after naming another");
            world.require(
                    Promise.REAL_TIME_ORDER,
                    earlier.positionIn(positions) < own,
                    () -> first().key() + " at " + own + " has passed "
                            + earlier.first().key());
        }
    }

    private long positionIn(Map<Long, Long> positions) {
        return positions.getOrDefault(Facts.digest(first().events().getFirst()), 0L);
    }

    private static Fact.Attempt withoutMissedEvents(Fact.Attempt attempt) {
        List<Answer> answers = attempt.answers().stream()
                .map(answer -> answer instanceof Answer.BrokenGuard conflict
                        ? new Answer.BrokenGuard(conflict.guard(), conflict.position(), null)
                        : answer)
                .toList();
        return new Fact.Attempt(attempt.call(), attempt.timeoutMillis(), answers, attempt.neverSent());
    }

    @Override
    public String toString() {
        return first().key() + " with " + underWay + " calls open, after "
                + attempts.subList(Math.max(0, attempts.size() - 3), attempts.size());
    }
}
