package io.kestrel.node.read;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about rules, each answered a page at a time from one view of the index. */
public final class RuleReads {
    private static final int PAGE_CHARS = 256 << 10;
    private static final int RULES_A_PAGE = 2000;
    /** Each page reads through the memtables, so it should not be small. */
    private static final int TAGS_A_PAGE = Math.clamp(Runtime.getRuntime().maxMemory() >> 16, 500, 50_000);

    private static final int STEPS_A_TAG = 64;
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private RuleReads() {}

    static RuleList list(IndexView view, String afterName) {
        List<Rule> page = new ArrayList<>();
        var chars = new LongAdder();
        boolean isLast = view.end().rules().visitAfter(afterName, rule -> {
            if (page.size() == RULES_A_PAGE || chars.sum() >= PAGE_CHARS) return false;
            chars.add(rule.toString().length());
            return page.add(rule);
        });
        return new RuleList(Position.of(view.head()), page, !isLast);
    }

    public static Set<String> that(Predicate<Rule> test, Set<String> names, IndexView view) {
        return names.stream()
                .filter(name -> view.end().rules().named(name) instanceof Rule rule && test.test(rule))
                .collect(Collectors.toSet());
    }

    static RuleViolations check(IndexView view, Rule rule, String afterTag) {
        List<String> tags = rule.isPrefix() ? view.tags(rule.tag(), afterTag, TAGS_A_PAGE) : List.of(rule.tag());
        return check(view, rule, tags, tags.size() == TAGS_A_PAGE);
    }

    /** A page can end only at a tag that has events of the rule's types, so it passes over any number of others. */
    public static RuleViolations checkCountedTags(IndexView view, Rule rule, String afterTag) {
        if (!rule.isPrefix()) return check(view, rule, afterTag);
        for (String passed = afterTag; ; ) {
            List<String> tags = view.tags(rule.tag(), passed, TAGS_A_PAGE);
            List<String> counted = new ArrayList<>();
            long endNanos = System.nanoTime() + PAGE_NANOS;
            for (String tag : tags) {
                TimeLimit.spend(STEPS_A_TAG);
                if (view.count(Query.of(countedOn(tag, rule)), 0, view.head()) > 0) counted.add(tag);
                if (!counted.isEmpty() && System.nanoTime() - endNanos > 0) return check(view, rule, counted, true);
            }
            boolean isLast = tags.size() < TAGS_A_PAGE;
            if (isLast || !counted.isEmpty()) return check(view, rule, counted, !isLast);
            passed = tags.getLast();
        }
    }

    private static Query.Item countedOn(String tag, Rule rule) {
        return new Query.Item(
                Stream.concat(rule.taken().stream(), rule.returned().stream()).toList(), List.of(tag));
    }

    private static RuleViolations check(IndexView view, Rule rule, List<String> tags, boolean moreMayFollow) {
        List<RuleViolations.Violation> violations = new ArrayList<>();
        long endNanos = System.nanoTime() + PAGE_NANOS;
        int checked = 0;
        for (long chars = 0; checked < tags.size() && chars < PAGE_CHARS; ) {
            String tag = tags.get(checked++);
            if ((rule.sum() ? checkSum(view, rule, tag) : checkCount(view, rule, tag))
                    instanceof RuleViolations.Violation found) {
                violations.add(found);
                chars += tag.length() + (long) Long.BYTES * found.missingAt().size();
            }
            if (System.nanoTime() - endNanos > 0) break;
        }
        boolean more = checked < tags.size() || moreMayFollow;
        return new RuleViolations(Position.of(view.head()), violations, checked, more ? tags.get(checked - 1) : "");
    }

    private static RuleViolations.@Nullable Violation checkCount(IndexView view, Rule rule, String tag) {
        long balance = view.balance(tag, rule.taken(), rule.returned(), 0);
        return rule.isInRange(balance) ? null : new RuleViolations.Violation(tag, balance);
    }

    private static RuleViolations.@Nullable Violation checkSum(IndexView view, Rule rule, String tag) {
        AmountSum taken = view.sum(tag, rule.taken(), 0, view.head());
        AmountSum returned =
                rule.returned().isEmpty() ? AmountSum.ZERO : view.sum(tag, rule.returned(), 0, view.head());
        long balance = taken.total().minus(returned.total()).saturated();
        Query.Item counted = countedOn(tag, rule);
        long missing = view.count(Query.of(counted), 0, view.head()) - taken.events() - returned.events();
        if (missing == 0 && rule.isInRange(balance)) return null;
        List<Position> named = new ArrayList<>();
        findMissingAmounts(view, counted, 0, view.head(), named);
        return new RuleViolations.Violation(tag, balance, missing, named);
    }

    /** Halves the range until all of its events have an amount, or none has. */
    private static void findMissingAmounts(
            IndexView view, Query.Item counted, long after, long through, List<Position> named) {
        int wanted = RuleViolations.MOST_NAMED - named.size();
        if (wanted == 0) return;
        long withAmounts = view.sum(counted.tags().getFirst(), counted.types(), after, through)
                .events();
        if (withAmounts == 0) {
            for (long position : view.find(Query.of(counted), after, through, false, wanted))
                named.add(Position.of(position));
        } else if (withAmounts < view.count(Query.of(counted), after, through)) {
            long middle = (after + through) >>> 1;
            findMissingAmounts(view, counted, after, middle, named);
            findMissingAmounts(view, counted, middle, through, named);
        }
    }
}
