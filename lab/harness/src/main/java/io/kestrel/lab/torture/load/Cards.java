package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.Append;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tries to overdraw gift cards, under a rule that sums or a limit that does, and to pay at the very moment of a deadline. */
final class Cards {
    private static final String LOADED = "Loaded";
    private static final String CHARGED = "Charged";
    private static final int SHARED_CARDS = 4;
    private static final int MOST_AMOUNT = 40;

    /** Of a card that has a limit. A few loads reach it. */
    private static final int MOST_BALANCE = 100;

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final Readers readers;
    private final RuleKeeper keeper;
    private final String ruled;
    private final String limited;

    Cards(Doors doors, Calls calls, Vocabulary words, Readers readers, HistoryWriter history) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.readers = readers;
        ruled = words.unique("card:") + ":";
        limited = words.unique("purse:") + ":";
        keeper = new RuleKeeper(doors, calls, words, history, ruled);
    }

    void setTheRule(Dice dice) {
        Rule rule = Rule.onPrefix(words.unique("cards-"), ruled, Limit.UNBOUNDED, LOADED)
                .less(CHARGED)
                .summing();
        keeper.apply(RuleChange.set(rule), dice);
    }

    void anyErrand(Dice dice) {
        int roll = dice.below(100);
        if (roll < 45) send(anyMove(dice), dice);
        else if (roll < 65) send(anyMove(dice).notAfter(Instant.now().plusMillis(dice.between(-10, 30))), dice);
        else if (roll < 75)
            calls.send(new Exchange(new Group(Condition.NONE, dice.several(2, 4, () -> anyMove(dice))), -1), dice);
        else if (roll < 80)
            send(
                    words.append(dice, List.of(words.event(dice, CHARGED, List.of(ruled + dice.below(SHARED_CARDS))))),
                    dice);
        else readSums(dice);
    }

    /** Charges a new card for about twice what it holds, all at once, so that only the window can stop them. */
    void rushACard(Dice dice) {
        String card = words.unique(dice.percent(70) ? ruled : limited);
        send(move(card, List.of(event(LOADED, card, MOST_BALANCE, dice)), dice), dice);
        Stream.generate(dice::split)
                .limit(10)
                .map(own -> CompletableFuture.runAsync(
                        () -> send(
                                move(card, List.of(event(CHARGED, card, own.between(1, MOST_AMOUNT), own)), own), own),
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** A rush whose charges are sure to meet in the window, once every index has the card's load. */
    void overdrawInAGroup(Dice dice) {
        String card = words.unique(ruled);
        Append load = move(card, List.of(event(LOADED, card, MOST_BALANCE, dice)), dice);
        calls.sendUntilJudged(doors.any(dice), new Exchange(load), dice);
        for (String node : doors.nodes()) calls.read(doors.to(node, dice), Read.of(Selection.sum(Query.tagged(card))));
        List<Append> charges =
                dice.several(6, 6, () -> move(card, List.of(event(CHARGED, card, MOST_AMOUNT, dice)), dice));
        calls.sendUntilJudged(doors.any(dice), new Exchange(new Group(Condition.NONE, charges), -1), dice);
    }

    private void readSums(Dice dice) {
        String card = anyCard(dice);
        Selection charged = Selection.sum(Query.typeAndTags(CHARGED, card));
        Position somewhere = Position.of(dice.random().nextLong(calls.highestSeen() + 1));
        calls.read(
                Read.of(Selection.sum(Query.tagged(card)), charged, charged.after(somewhere), charged.before(somewhere))
                        .with(readers.consistency(dice)),
                dice);
    }

    private Append anyMove(Dice dice) {
        String card = anyCard(dice);
        return move(
                card,
                dice.several(
                        1,
                        dice.percent(70) ? 1 : 3,
                        () -> event(dice.percent(45) ? LOADED : CHARGED, card, dice.below(MOST_AMOUNT), dice)),
                dice);
    }

    private Append move(String card, List<Event> events, Dice dice) {
        Append append = words.append(dice, events);
        if (card.startsWith(ruled)) return append;
        return append.within(Limit.atMost(MOST_BALANCE, Query.typeAndTags(LOADED, card))
                .less(Query.typeAndTags(CHARGED, card))
                .summing());
    }

    private Event event(String type, String card, long amount, Dice dice) {
        return words.event(dice, type, List.of(words.fan(dice), card)).withAmount(card, amount);
    }

    private String anyCard(Dice dice) {
        return (dice.percent(60) ? ruled : limited) + dice.below(SHARED_CARDS);
    }

    private void send(Append append, Dice dice) {
        calls.send(new Exchange(append), dice);
    }
}
