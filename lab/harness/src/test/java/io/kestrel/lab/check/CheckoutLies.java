package io.kestrel.lab.check;

import static io.kestrel.lab.check.Script.FRESH;
import static io.kestrel.lab.check.Script.SEAT;

import io.kestrel.lab.check.CheckerTest.Lie;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Histories of amounts, deadlines and follow-ups. */
final class CheckoutLies {
    /** Of every event in a script. */
    private static final long TIMESTAMP = 1_000;

    private static final long AT_MOST = 1_000_000;
    private static final Cap CARD = new Cap(onCard("Loaded"), onCard("Charged"), AT_MOST, true);

    private CheckoutLies() {}

    /** Each step is as near to a lie as the truth can be. */
    static void tellTheTruth(Script s) {
        followUp(s, hold(s), 0, SEAT, true);
        long calledOff = hold(s);
        hold(s);
        followUp(s, calledOff, 0, SEAT, false);
        followUp(s, hold(s), 1, SEAT, false);
        setRule(s);
        load(s, 100);
        commit(s, card(s, "Charged", Map.of("card", 100L), TIMESTAMP, CARD));
        s.request(charge(s, 1), overdrawn(s, 0));
        s.request(card(s, "Loaded", Map.of("card", 1L), TIMESTAMP - 1), late(s));
        s.request(card(s, "Charged", Map.of(), null), missingAmount(s));
        readSum(s, 100);
        s.request(pick(s, 2, List.of()), noneFits(s));
        Fact.Member single = pick(s, 1, List.of(List.of("a"), List.of("a")));
        s.request(single, s.commit(single));
    }

    static Stream<Lie> all() {
        return Stream.of(
                new Lie(
                        Promise.FOLLOW_UP_IS_NEVER_EARLY,
                        "a release a millisecond early",
                        s -> followUp(s, hold(s), 1, SEAT, true)),
                new Lie(Promise.FOLLOW_UP_IS_NEVER_EARLY, "a release that is seen early while clocks are wrong", s -> {
                    s.add(new Fact.Injected(Fact.Injected.CLOCK_JUMP, "", 0, 0, true));
                    followUp(s, hold(s), 1, SEAT, true);
                    hold(s);
                }),
                new Lie(Promise.FOLLOW_UP_IS_CONDITIONAL, "a release after the payment", s -> {
                    long held = hold(s);
                    hold(s);
                    followUp(s, held, 0, SEAT, true);
                }),
                new Lie(Promise.FOLLOW_UPS_END, "a forgotten release", s -> followUp(s, hold(s), 0, SEAT, false)),
                new Lie(Promise.FOLLOW_UPS_END, "an absent unless that matches everything", s -> {
                    long held = hold(s);
                    hold(s);
                    followUp(s, held, 0, null, false);
                }),
                new Lie(Promise.WITHIN_LIMITS, "a card overdrawn under a limit", s -> {
                    load(s, 100);
                    commit(s, charge(s, 101, CARD));
                }),
                new Lie(Promise.WITHIN_RULES, "a card overdrawn under a rule", s -> {
                    setRule(s);
                    load(s, 100);
                    commit(s, charge(s, 101));
                }),
                new Lie(Promise.WITHIN_RULES, "a charge without its amount", s -> {
                    setRule(s);
                    commit(s, card(s, "Charged", Map.of(), null));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "a card that covers the charge", s -> {
                    setRule(s);
                    load(s, 100);
                    s.request(charge(s, 100), overdrawn(s, 100));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "an amount of zero is called missing", s -> {
                    setRule(s);
                    s.request(charge(s, 0), missingAmount(s));
                }),
                new Lie(
                        Promise.WITHIN_LIMITS,
                        "a commit a millisecond after its deadline",
                        s -> commit(s, card(s, "Loaded", Map.of(), TIMESTAMP - 1))),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "late at the very deadline",
                        s -> s.request(card(s, "Loaded", Map.of(), TIMESTAMP), late(s))),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "none fits, beside a free seat",
                        s -> s.request(pick(s, 1, List.of()), noneFits(s))),
                new Lie(Promise.NOTHING_INVENTED, "a pick across a gap", s -> {
                    Fact.Member pair = pick(s, 2, List.of(List.of("a", "b")));
                    s.request(pair, s.commit(pair));
                }),
                new Lie(Promise.ONCE, "a resend that names another seat", s -> {
                    Fact.Member single = pick(s, 1, List.of(List.of("a"), List.of("b")));
                    s.request(single, s.commit(single));
                }),
                new Lie(Promise.ONE_ORDER, "a count in place of a sum", s -> {
                    load(s, 100);
                    readSum(s, 1);
                }));
    }

    /** Commits an event on the seat, and returns its digest. */
    private static long hold(Script s) {
        Fact.Member member = s.member("hold-" + s.now(), 1);
        s.request(member, s.commit(member));
        return member.events()[0];
    }

    private static void followUp(Script s, long carrier, long afterMillis, @Nullable Filter unless, boolean commits) {
        long[] events = s.member("", 1).events();
        s.add(new Fact.Scheduled(carrier, 0, afterMillis, events, unless));
        if (commits) s.put(events[0]);
    }

    /** From a row whose middle seat is sold. */
    private static Fact.Member pick(Script s, int count, List<List<String>> picked) {
        hold(s);
        var rule = new CapRule("seats", "", true, Set.of("Sold"), Set.of(), 1);
        return s.member("pick-" + s.now(), 1)
                .picking(new Picking(List.of(List.of("a", "seat", "b")), count, rule, picked));
    }

    private static Answer noneFits(Script s) {
        return new Answer.Declined(Answer.Ground.noneFitsAt(s.log.size()), false);
    }

    private static Filter onCard(String type) {
        return new Filter(List.of(new Filter.Term(List.of(type), List.of("card"))));
    }

    private static void setRule(Script s) {
        var rule = new CapRule("cards", "card", false, Set.of("Loaded"), Set.of("Charged"), AT_MOST, true);
        s.add(new Fact.RuleChange(s.call(), rule.name(), rule, true, null));
    }

    private static void load(Script s, long amount) {
        commit(s, card(s, "Loaded", Map.of("card", amount), null));
    }

    private static Fact.Member charge(Script s, long amount, Cap... caps) {
        return card(s, "Charged", Map.of("card", amount), null, caps);
    }

    private static Fact.Member card(
            Script s, String type, Map<String, Long> amounts, @Nullable Long notAfter, Cap... caps) {
        Fact.Member plain = s.member("card-" + s.now(), 1);
        List<Labels> labels = List.of(new Labels(type, List.of("card"), amounts));
        return new Fact.Member(plain.key(), plain.events(), List.of(), List.of(caps), labels, false, notAfter, null);
    }

    private static void commit(Script s, Fact.Member member) {
        Labels event = member.labels().getFirst();
        long position = s.log.size() + 1L;
        s.log.add(
                new Fact.Logged(position, TIMESTAMP, event.type(), event.tags(), member.events()[0], event.amounts()));
        s.request(member, new Answer.Committed(position, position, false));
    }

    private static void readSum(Script s, long answer) {
        var selected = new Fact.Selected(CARD.taken(), 0, Long.MAX_VALUE, Fact.Mode.SUM, 0, s.seen(), answer, false);
        s.add(new Fact.Reading(s.call(), FRESH, s.log.size(), List.of(selected)));
    }

    private static Answer overdrawn(Script s, long balance) {
        return new Answer.Declined(new Answer.Ground(null, "cards", "card", balance, AT_MOST, s.log.size()), false);
    }

    private static Answer missingAmount(Script s) {
        return new Answer.Declined(new Answer.Ground(null, "cards", "card", 0, 0, s.log.size(), true, null), false);
    }

    private static Answer late(Script s) {
        return new Answer.Declined(new Answer.Ground(null, null, null, 0, 0, s.log.size(), false, TIMESTAMP), false);
    }
}
