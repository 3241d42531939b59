package io.kestrel.lab.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** A hand-made history. Time moves on with every call, so each call begins after the last has ended. */
final class Script {
    static final Filter SEAT = Filter.tagged("seat");
    static final Fact.Reach FRESH = new Fact.Reach(true, 0);
    static final Fact.Reach ANY = new Fact.Reach(false, 0);

    final List<Fact.Logged> log = new ArrayList<>();
    private final List<Fact> facts = new ArrayList<>();
    private long time;
    private long lastDigest;

    /** Two sales of a seat at 1 and 2, a resend, a true conflict, a read and a delivery. */
    static Script sound() {
        var script = new Script();
        Fact.Member first = script.member("first", 1, new Guard(SEAT, 0, 0));
        script.request(first, script.commit(first), new Answer.Committed(1, 1, true));
        Fact.Member second = script.member("second", 1, new Guard(SEAT, 0, 1));
        script.request(second, new Answer.Unknown(""), script.commit(second));
        script.request(
                script.member("third", 1, new Guard(SEAT, 0, 1)),
                new Answer.BrokenGuard(0, 2, new Answer.Missed(script.seen(1, 2), 2, false)));
        script.read(FRESH, 2, 10, false, 1, 2);
        script.add(new Fact.Delivered(script.call(), SEAT, 0, 2, script.seen(1, 2)));
        script.add(new Fact.Injected("kill", "", 0, 0, true));
        return script;
    }

    Fact.Member member(String key, int events, Guard... guards) {
        return new Fact.Member(
                key,
                LongStream.generate(() -> ++lastDigest).limit(events).toArray(),
                List.of(guards),
                List.of(),
                Collections.nCopies(events, new Labels("Sold", List.of("seat"))),
                false);
    }

    /** One more sale of the seat, under a limit. */
    Fact.Member capped(String key, long atMost, Guard... guards) {
        Fact.Member plain = member(key, 1, guards);
        var cap = new Cap(SEAT, Filter.EVERYTHING, atMost);
        return new Fact.Member(key, plain.events(), plain.guards(), List.of(cap), plain.labels(), false);
    }

    CapRule setRule(long atMost) {
        var rule = new CapRule("few", "se", true, Set.of("Sold"), Set.of(), atMost);
        add(new Fact.RuleChange(call(), rule.name(), rule, true, null));
        return rule;
    }

    /** Puts the member's events in the log, and returns the answer that says so. */
    Answer.Committed commit(Fact.Member member) {
        long first = log.size() + 1L;
        for (long digest : member.events()) put(digest);
        return new Answer.Committed(first, log.size(), false);
    }

    void put(long digest) {
        log.add(new Fact.Logged(log.size() + 1, 1_000, "Sold", List.of("seat"), digest));
    }

    /** One attempt for each answer. */
    void request(Fact.Member member, Answer... answers) {
        add(new Fact.Request(
                List.of(),
                List.of(member),
                Arrays.stream(answers).map(this::attempt).toList()));
    }

    Fact.Attempt attempt(Answer... answers) {
        return new Fact.Attempt(call(), 1_000, List.of(answers), false);
    }

    void read(Fact.Reach reach, long head, long limit, boolean truncated, long... positions) {
        var selected = new Fact.Selected(
                SEAT, 0, Long.MAX_VALUE, Fact.Mode.FORWARDS, limit, seen(positions), positions.length, truncated);
        add(new Fact.Reading(call(), reach, head, List.of(selected)));
    }

    Seen seen(long... positions) {
        return Seen.of(Arrays.stream(positions)
                .mapToObj(position -> log.get((int) position - 1))
                .toList());
    }

    Call call() {
        return new Call("n1", Call.Route.DIRECT, now(), now());
    }

    long now() {
        return ++time;
    }

    void add(Fact fact) {
        facts.add(fact);
    }

    Verdict judge(Path folder) throws IOException {
        try (var history = new HistoryWriter(folder)) {
            history.record(new Fact.Began(1, 0, true, false));
            log.forEach(history::record);
            facts.forEach(history::record);
            history.record(new Fact.Copy("n1", log.size(), Seen.of(log).digest()));
        }
        return Checker.judge(folder);
    }
}
