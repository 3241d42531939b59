package io.kestrel.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules in force at one place in the log. Immutable. Neither a change nor a look-up costs more for there being many. They are
 * a {@link Base}, which is empty until they outgrow the heap, and the changes since.
 */
public final class RuleSet {
    /** Rules that are kept in some other way. Immutable. */
    public interface Base {
        int size();

        @Nullable
        Rule named(String name);

        /** In any order. */
        List<Rule> covering(String tag);

        /** Those whose names come after {@code name}, in that order. */
        Iterator<Rule> after(String name);
    }

    public static final RuleSet EMPTY = new RuleSet(null, RuleTree.EMPTY, RadixTree.empty(), 0, 0);

    /** What a rule and its nodes in both trees take apart from their text, and what each of its types does. */
    private static final int RULE_BYTES = 400;

    private static final int TYPE_BYTES = 48;

    private static final Comparator<Rule> SHORTEST_PREFIX_FIRST =
            Comparator.<Rule>comparingInt(rule -> rule.tag().length()).thenComparing(Rule::name);

    private final @Nullable Base base;
    private final RuleTree added;
    /** The names of the base's rules that have been removed or replaced. */
    private final RadixTree<String> dropped;

    private final int size;
    private final long heapBytes;

    private RuleSet(@Nullable Base base, RuleTree added, RadixTree<String> dropped, int size, long heapBytes) {
        this.base = base;
        this.added = added;
        this.dropped = dropped;
        this.size = size;
        this.heapBytes = heapBytes;
    }

    public static RuleSet of(Base base) {
        return new RuleSet(base, RuleTree.EMPTY, RadixTree.empty(), base.size(), 0);
    }

    public int size() {
        return size;
    }

    public @Nullable Rule named(String name) {
        Rule rule = added.named(name);
        return rule != null || base == null || isDropped(name) ? rule : base.named(name);
    }

    /** In place of any rule of that name. */
    public RuleSet with(Rule rule) {
        RuleSet others = without(rule.name());
        return new RuleSet(
                base, others.added.with(rule), others.dropped, others.size + 1, others.heapBytes + heapBytesOf(rule));
    }

    public RuleSet without(String name) {
        Rule rule = added.named(name);
        if (rule != null)
            return new RuleSet(base, added.without(name), dropped, size - 1, heapBytes - heapBytesOf(rule));
        if (named(name) == null) return this;
        return new RuleSet(base, added, dropped.update(name, none -> name), size - 1, heapBytes + RULE_BYTES);
    }

    /** The rules that cover a tag, the shortest prefix first, and else in the order of their names. */
    public List<Rule> covering(String tag) {
        List<Rule> recent = added.covering(tag);
        List<Rule> older = base == null ? List.of() : base.covering(tag);
        if (older.isEmpty()) return recent;
        List<Rule> found = new ArrayList<>(recent);
        for (Rule rule : older) {
            if (!isDropped(rule.name())) found.add(rule);
        }
        found.sort(SHORTEST_PREFIX_FIRST);
        return found;
    }

    /** Shows the rules whose names come after {@code name}, in that order, until the visitor says no. Returns whether it saw them all. */
    public boolean visitAfter(String name, Predicate<Rule> visitor) {
        var older = new BaseCursor(base == null ? Collections.emptyIterator() : base.after(name));
        return added.visit(rule -> rule.name().compareTo(name) <= 0
                        || (older.visitBefore(rule.name(), visitor) && visitor.test(rule)))
                && older.visitBefore(null, visitor);
    }

    /** At most {@code limit} of the rules whose names come after {@code name}, in that order. */
    public List<Rule> after(String name, int limit) {
        List<Rule> rules = new ArrayList<>();
        visitAfter(name, rule -> rules.size() < limit && rules.add(rule));
        return rules;
    }

    public List<Rule> all() {
        return after("", size);
    }

    public @Nullable Base base() {
        return base;
    }

    /** The rules that are not the base's, in the order of their names. */
    public List<Rule> addedToBase() {
        List<Rule> rules = new ArrayList<>();
        added.visit(rules::add);
        return rules;
    }

    /** The names of the base's rules that are no longer in force, in order. */
    public List<String> droppedFromBase() {
        List<String> names = new ArrayList<>();
        dropped.visit(names::add);
        return names;
    }

    /** About how much the changes to the base take. */
    public long heapBytes() {
        return heapBytes;
    }

    private boolean isDropped(String name) {
        return dropped.get(name) != null;
    }

    /** The trees' labels repeat most of the name and the tag. */
    private static long heapBytesOf(Rule rule) {
        long bytes = RULE_BYTES + 3L * (rule.name().length() + rule.tag().length());
        for (String type : rule.taken()) bytes += TYPE_BYTES + 2L * type.length();
        for (String type : rule.returned()) bytes += TYPE_BYTES + 2L * type.length();
        return bytes;
    }

    /** Walks those of the base's rules that are still in force. */
    private final class BaseCursor {
        private final Iterator<Rule> rules;
        private @Nullable Rule next;

        BaseCursor(Iterator<Rule> rules) {
            this.rules = rules;
            advance();
        }

        /** @param end a name, or null for all that are left */
        boolean visitBefore(@Nullable String end, Predicate<Rule> visitor) {
            for (; next != null && (end == null || next.name().compareTo(end) < 0); advance()) {
                if (!isDropped(next.name()) && !visitor.test(next)) return false;
            }
            return true;
        }

        private void advance() {
            next = rules.hasNext() ? rules.next() : null;
        }
    }
}
