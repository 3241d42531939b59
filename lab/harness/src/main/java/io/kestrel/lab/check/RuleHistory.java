package io.kestrel.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rules can have been in force when. A change takes no position, so its place in the log is known only roughly: it
 * follows whatever was known to be committed before it was sent, and precedes whatever was sent after its acknowledgement,
 * or lies after the position that this names. Near a change, an answer is right if it is right for either side of it.
 */
final class RuleHistory {
    /** Until another acknowledged change began after this one had ended, this one may be in force. */
    private record Version(
            @Nullable CapRule rule, long fromTime, long untilTime, long fromPosition, long untilPosition) {
        /** At some place between two heads of the log, and some moment between two times. */
        boolean mayHold(long fromHead, long untilHead, long start, long end) {
            return fromPosition <= untilHead && fromHead <= untilPosition && fromTime <= end && start <= untilTime;
        }

        /** For the append that committed at {@code first}. A change that precedes it has replaced this one. */
        boolean mayJudge(long first) {
            return fromPosition < first && first <= untilPosition;
        }
    }

    private final FinalLog log;
    private final Survey survey;
    private final Map<String, List<Version>> versions = new HashMap<>();

    RuleHistory(FinalLog log, Survey survey) {
        this.log = log;
        this.survey = survey;
        survey.ruleChanges().stream()
                .collect(Collectors.groupingBy(Fact.RuleChange::name))
                .forEach((name, changes) -> {
                    List<Version> own =
                            new ArrayList<>(List.of(version(null, Long.MIN_VALUE, Long.MIN_VALUE, changes)));
                    for (Fact.RuleChange change : changes) {
                        long end = change.acknowledged() ? change.call().end() : Long.MAX_VALUE;
                        own.add(version(change.rule(), change.call().start(), end, changes));
                    }
                    versions.put(name, own);
                });
    }

    /** The rules with such a name that can have been in force between these heads, at some moment between these times. */
    Stream<CapRule> possible(Predicate<String> name, long fromHead, long untilHead, long start, long end) {
        return versions.keySet().stream()
                .filter(name)
                .flatMap(known -> versions.getOrDefault(known, List.of()).stream())
                .filter(version -> version.mayHold(fromHead, untilHead, start, end))
                .flatMap(version -> Stream.ofNullable(version.rule()));
    }

    /** From the log alone, so it covers every client and protocol. */
    void judgeLog(Verdict verdict) {
        NavigableSet<String> tags = tagsThatRulesCover();
        versions.forEach((name, own) -> coveredAppends(own, tags).forEach((first, itsTags) -> {
            List<Version> possible =
                    own.stream().filter(version -> version.mayJudge(first)).toList();
            if (possible.stream().anyMatch(version -> version.rule() == null)) return;
            verdict.require(
                    Promise.WITHIN_RULES,
                    possible.stream()
                            .anyMatch(version -> allows(Objects.requireNonNull(version.rule()), first, itsTags)),
                    () -> "the append at %d, on %s, committed in spite of %s".formatted(first, itsTags, possible));
        }));
    }

    /** Rules that the run never touched are others' business. */
    void judge(Fact.RuleList list, Verdict verdict) {
        Map<String, CapRule> listed = list.rules().stream().collect(Collectors.toMap(CapRule::name, rule -> rule));
        versions.forEach((name, own) -> verdict.require(
                Promise.RULE_LISTS_ARE_FRESH,
                own.stream()
                        .anyMatch(version -> Objects.equals(version.rule(), listed.get(name))
                                && version.mayHold(
                                        0,
                                        Long.MAX_VALUE,
                                        list.call().start(),
                                        list.call().end())),
                () -> "%s listed %s as %s, but its versions were %s"
                        .formatted(list.call(), name, listed.get(name), own)));
    }

    private Version version(@Nullable CapRule rule, long start, long end, List<Fact.RuleChange> changes) {
        long untilTime = Long.MAX_VALUE;
        long untilPosition = Long.MAX_VALUE;
        for (Fact.RuleChange later : changes) {
            if (!later.acknowledged() || later.call().start() <= end) continue;
            untilTime = Math.min(untilTime, later.call().end());
            if (later.holdsAfter() instanceof Long position) untilPosition = Math.min(untilPosition, position);
        }
        return new Version(
                rule,
                start,
                untilTime,
                survey.knownBefore(start),
                Math.min(untilPosition, survey.furthestAt(untilTime)));
    }

    private boolean allows(CapRule rule, long first, Set<String> tags) {
        long last = survey.lastPositionOfAppendAt(first);
        return tags.stream()
                .filter(rule::covers)
                .map(rule::on)
                .noneMatch(cap -> cap.missesAnAmountBetween(log, first - 1, last)
                        || cap.forbids(cap.balanceAt(log, first - 1), cap.changeBetween(log, first - 1, last)));
    }

    /** The first position of each append that one of these versions may have judged, with the tags that they cover. */
    private Map<Long, Set<String>> coveredAppends(List<Version> own, NavigableSet<String> tags) {
        Map<Long, Set<String>> appends = new HashMap<>();
        for (Version version : own) {
            CapRule rule = version.rule();
            if (rule == null) continue;
            tags.tailSet(rule.tag()).stream().takeWhile(rule::covers).forEach(tag -> {
                for (long position : log.matches(Filter.tagged(tag), version.fromPosition(), version.untilPosition()))
                    appends.computeIfAbsent(survey.firstPositionOfAppendAt(position), _ -> new TreeSet<>())
                            .add(tag);
            });
        }
        return appends;
    }

    /** And a few more. Sorting every tag of a long run would take longer than all the rest. */
    private NavigableSet<String> tagsThatRulesCover() {
        Set<Character> initials = possible(_ -> true, 0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE)
                .map(rule -> rule.tag().charAt(0))
                .collect(Collectors.toSet());
        return log.tags().stream()
                .filter(tag -> initials.contains(tag.charAt(0)))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
