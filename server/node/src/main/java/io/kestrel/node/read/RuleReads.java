package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Questions about rules, each answered a page at a time from one view of the index. */
final class RuleReads {
    private static final int PAGE_CHARS = 256 << 10;
    private static final int RULES_A_PAGE = 2000;
    /** Each page reads through the memtables, so it should not be small. */
    private static final int TAGS_A_PAGE = Math.clamp(Runtime.getRuntime().maxMemory() >> 16, 500, 50_000);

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

    static RuleList covering(IndexView view, Set<String> tags, int mostCoverings) {
        Position head = Position.of(view.head());
        Map<String, Rule> found = new HashMap<>();
        int coverings = 0;
        for (String tag : tags) {
            for (Rule rule : view.end().rules().covering(tag)) {
                if (++coverings > mostCoverings) return new RuleList(head, List.of(), true);
                found.put(rule.name(), rule);
            }
        }
        return new RuleList(head, List.copyOf(found.values()), false);
    }

    static RuleViolations check(IndexView view, Rule rule, String afterTag) {
        List<String> tags = rule.isPrefix() ? view.tags(rule.tag(), afterTag, TAGS_A_PAGE) : List.of(rule.tag());
        List<RuleViolations.Violation> violations = new ArrayList<>();
        long endNanos = System.nanoTime() + PAGE_NANOS;
        int checked = 0;
        for (long chars = 0; checked < tags.size() && chars < PAGE_CHARS; ) {
            String tag = tags.get(checked++);
            long balance = view.balance(tag, rule.taken(), rule.returned(), 0);
            if (balance < 0 || balance > rule.atMost()) {
                violations.add(new RuleViolations.Violation(tag, balance));
                chars += tag.length();
            }
            if (System.nanoTime() - endNanos > 0) break;
        }
        boolean more = checked < tags.size() || tags.size() == TAGS_A_PAGE;
        return new RuleViolations(Position.of(view.head()), violations, checked, more ? tags.get(checked - 1) : "");
    }
}
