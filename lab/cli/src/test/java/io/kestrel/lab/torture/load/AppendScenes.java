package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.torture.Stage;
import io.kestrel.model.Append;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The scenes about an append's verdict. The members of a group are judged in a row, so each meets the one before in the window. */
public final class AppendScenes {
    private final Stage stage;
    private final Cast cast;
    private final Readers readers;

    public AppendScenes(Stage stage) {
        this.stage = stage;
        cast = stage.cast();
        readers = new Readers(cast.doors, cast.calls, cast.words);
    }

    public void rivalsInOneGroup() {
        String seat = cast.words.unique("seat:");
        stage.reach(() -> cast.send(cast.saleOf(seat), cast.saleOf(seat)));
    }

    public void limitOverdrawnInOneGroup() {
        stage.reach(() -> quotas().overdrawInAGroup(cast.dice));
    }

    public void cardOverdrawnInOneGroup() {
        String card = cast.words.unique("card:");
        var keeper = new RuleKeeper(cast.doors, cast.calls, cast.words, cast.history, card);
        Rule rule = Rule.onPrefix(cast.words.unique("cards-"), card, Limit.UNBOUNDED, "Loaded")
                .less("Charged")
                .summing();
        keeper.apply(RuleChange.set(rule), cast.dice);
        cast.send(move("Loaded", card, 100));
        // Or the planted window would overlook the load too, and decline both charges.
        stage.await(
                "the index has the load", () -> cast.count(Query.tagged(card)).isPresent());
        stage.reach(() -> cast.send(move("Charged", card, 60), move("Charged", card, 60)));
    }

    public void newRuleOverdrawn() {
        stage.reach(() -> quotas().overdrawANewRule(cast.door().node(), cast.dice));
    }

    /** Only the index knows the key then. */
    public void resendAfterARestart() {
        var sale = new Exchange(cast.append(cast.event("Sold")));
        cast.untilJudged(cast.door(), sale);
        stage.await("the index has the sale", () -> cast.count(Query.ALL).isPresent());
        stage.restart();
        stage.reach(() -> cast.send(cast.door(), sale));
    }

    public void resendOnceThereIsRoom() {
        String seat = cast.words.unique("seat:");
        Limit one = Limit.atMost(1, Query.typeAndTags("Sold", seat)).less(Query.typeAndTags("Refunded", seat));
        cast.send(cast.append(cast.event("Sold", seat)));
        var late = new Exchange(cast.append(cast.event("Sold", seat)).within(one));
        stage.reach(() -> cast.untilJudged(cast.door(), late));
        cast.send(cast.append(cast.event("Refunded", seat)));
        cast.send(cast.door(), late);
    }

    public void saleAfterItsDeadline() {
        Append late = cast.append(cast.event("Sold")).notAfter(Instant.now().minusSeconds(1));
        stage.reach(() -> cast.send(late));
    }

    /** The payment is in the hold's group, so it comes before the expiry however soon that is due. */
    public void holdPaidAtOnce() {
        String seat = cast.words.unique("held:");
        stage.reach(() -> {
            cast.send(hold(seat, Duration.ofMillis(100)), cast.append(cast.event("Sold", seat)));
            awaitTheRelease(seat);
        });
    }

    public void holdForAnHour() {
        String seat = cast.words.unique("held:");
        stage.reach(() -> {
            cast.send(hold(seat, Duration.ofHours(1)));
            awaitTheRelease(seat);
        });
    }

    public void groupOverHttp() {
        List<Append> members = List.of(cast.append(cast.event("Sold")), cast.append(cast.event("Sold")));
        var group = new Exchange(new Group(Condition.NONE, members), -1);
        stage.reach(() -> cast.untilJudged(cast.doors.overHttp().getFirst(), group, Calls.TIMEOUT));
        cast.calls.record(group);
    }

    private Append hold(String seat, Duration length) {
        Event held = cast.event("Held", seat);
        Event released = cast.event("Released", seat);
        Query paid = Query.typeAndTags("Sold", seat);
        cast.history.record(new Fact.Scheduled(
                Facts.digest(held),
                cast.history.now(),
                Math.toIntExact(length.toMillis()),
                new long[] {Facts.digest(released)},
                Facts.filter(paid)));
        return cast.append(held)
                .followedBy(FollowUp.after(length, List.of(released)).unless(paid));
    }

    private void awaitTheRelease(String seat) {
        stage.awaitTheBug(
                "the seat is released",
                () -> cast.count(Query.typeAndTags("Released", seat)).orElse(0L) > 0);
    }

    private Append move(String type, String card, long amount) {
        return cast.append(cast.event(type, card).withAmount(card, amount));
    }

    private Quotas quotas() {
        return new Quotas(cast.doors, cast.calls, cast.words, readers, cast.history);
    }
}
