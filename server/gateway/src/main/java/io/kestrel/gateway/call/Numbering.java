package io.kestrel.gateway.call;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.Group;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns the numbers of one request, in any protocol, into positions. Every number that comes with no history is a {@linkplain Cursors
 * cursor}. The store knows only positions, so each number that a caller sent must pass through here once.
 */
public final class Numbering {
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    private final EventStore store;
    private final @Nullable UUID history;
    private final @Nullable Cursors cursors;
    private final boolean isNamed;

    /** The furthest {@link #readAfter} that may be another history's cursor. Only the thread that takes the request in writes it. */
    private volatile Position doubted = Position.START;

    Numbering(EventStore store, @Nullable UUID history, @Nullable Cursors cursors, boolean isNamed) {
        this.store = store;
        this.history = history;
        this.cursors = cursors;
        this.isNamed = isNamed;
    }

    /** Null while the node does not know its history, or where that came from. */
    public @Nullable Cursors cursors() {
        return cursors;
    }

    /** For a protocol that shows nothing but cursors. */
    public Cursors requireCursors() {
        if (cursors != null) return cursors;
        throw new UnavailableException(
                history == null
                        ? "this node has not joined a cluster yet"
                        : "this node has yet to learn its history's ancestors, so it knows no cursors. Try another, or name the history",
                RETRY_AFTER);
    }

    /** A node may enter another history during a call, where its positions and cursors mean other events. */
    public void requireCurrent() {
        if (!Objects.equals(history, store.history()))
            throw new UnavailableException("this node has just entered another history", RETRY_AFTER);
    }

    public Position position(String field, Position sent) {
        long number = sent.value();
        if (number == 0 || sent.equals(Position.END) || (isNamed && !Cursors.isBeyondPositions(number))) return sent;
        Cursors known = requireCursors();
        // It may be in a history that the cluster has left, and Invalid would keep the caller from asking another.
        if (known.find(number).isEmpty() && !store.ping().ready())
            throw new UnavailableException("this node is not ready, and knows no cursor " + number, RETRY_AFTER);
        return known.positionOf(field, number);
    }

    public Consistency consistency(Consistency sent) {
        return sent instanceof Consistency.AtLeast least
                ? Consistency.atLeast(position("atLeast", least.position()))
                : sent;
    }

    /** Callers make a {@code before} by adding one to the last cursor that they want, so that one is judged. */
    public Selection selection(Selection sent) {
        Position before = sent.before();
        if (!before.equals(Position.END) && before.value() > 0)
            before = Position.of(
                    position("before", Position.of(before.value() - 1)).value() + 1);
        return sent.after(readAfter(sent.after())).before(before);
    }

    /** For the {@code after} of a read or a subscription, whose answer must then come from {@link #reaching}. */
    public Position readAfter(Position sent) {
        Position after = position("after", sent);
        doubt(after);
        return after;
    }

    /** Returns whether {@link #reaching} has more to check than before. */
    boolean doubt(Position after) {
        if (!after.isAfter(doubted) || !mayBeForeign(history, after.value())) return false;
        doubted = after;
        return true;
    }

    /**
     * The cursor of a history with a later base, such as another restore of the same backup, converts to a position beyond the head. Our
     * clients convert before they send, so this holds where the history is named too.
     */
    static boolean mayBeForeign(@Nullable UUID history, long position) {
        return position != Long.MAX_VALUE
                && (Cursors.isBeyondPositions(position) || (history != null && HistoryIds.hasParent(history)));
    }

    /**
     * An answer from this call's history, whose head has reached every {@code after} that may be foreign. An empty one would tell the
     * reader that what it has built is up to date. A node may only be lagging, so it takes a fresh head to refuse.
     */
    <T> CompletableFuture<T> reaching(
            Consistency wanted, Function<Consistency, CompletableFuture<T>> ask, Function<T, Position> headOf) {
        return ask.apply(wanted).thenCompose(first -> {
            requireCurrent();
            if (!doubted.isAfter(headOf.apply(first))) return CompletableFuture.completedFuture(first);
            return ask.apply(Consistency.FRESH).thenApply(fresh -> {
                requireCurrent();
                if (doubted.isAfter(headOf.apply(fresh))) throw beyondTheHead();
                return fresh;
            });
        });
    }

    private static InvalidRequestException beyondTheHead() {
        return new InvalidRequestException(
                new Invalid(
                        Invalid.Kind.BEYOND_HEAD,
                        "after",
                        "lies beyond the end of the log, and may be a cursor of another history. Drop what was built from it, and read again"));
    }

    public Read read(Read sent) {
        return new Read(sent.selections().stream().map(this::selection).toList(), consistency(sent.consistency()));
    }

    public Clause clause(Clause sent) {
        return new Clause(sent.query(), position("after", sent.after()), sent.tolerate());
    }

    /**
     * A key is judged before a condition, so a resend gets its answer even if its {@code after} has been lost since. If the first member's
     * key is used, no member can newly commit, and the clauses play no part.
     */
    CompletableFuture<Group> group(Group sent, Caller caller) {
        try {
            return CompletableFuture.completedFuture(withClauses(sent, this::clause));
        } catch (UnavailableException unknown) {
            return CompletableFuture.failedFuture(unknown);
        } catch (InvalidRequestException lost) {
            Append first = sent.members().getFirst();
            if (first.neverSent()) return CompletableFuture.failedFuture(lost);
            return store.lookUp(first.key(), Consistency.FRESH, caller).thenApply(known -> {
                if (known.committed() == null && known.declined() == null) throw lost;
                return withClauses(sent, clause -> new Clause(clause.query(), Position.START, clause.tolerate()));
            });
        }
    }

    private static Group withClauses(Group group, UnaryOperator<Clause> change) {
        return new Group(
                changed(group.shared(), change),
                group.members().stream()
                        .map(member -> new Append(
                                member.events(),
                                changed(member.condition(), change),
                                member.limits(),
                                member.key(),
                                member.wantsMissed(),
                                member.neverSent(),
                                member.extras()))
                        .toList());
    }

    private static Condition changed(Condition condition, UnaryOperator<Clause> change) {
        return new Condition(condition.clauses().stream().map(change).toList());
    }
}
