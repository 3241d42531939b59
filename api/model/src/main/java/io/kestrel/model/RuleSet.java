package io.kestrel.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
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

        /** In the order of {@link RuleSet#covering}. */
        Iterator<Rule> covering(String tag);

        /** Those whose names come after {@code name}, in that order. */
        Iterator<Rule> after(String name);
    }

    public static final RuleSet EMPTY =
            new RuleSet(null, RuleTree.EMPTY, RadixTree.empty(), 0, 0, 0, new Change("", 0, null));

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
    private final long textBytes;
    private final Change lastChange;

    private RuleSet(
            @Nullable Base base,
            RuleTree added,
            RadixTree<String> dropped,
            int size,
            long heapBytes,
            long textBytes,
            Change lastChange) {
        this.lastChange = lastChange;
        this.textBytes = textBytes;
        this.base = base;
        this.added = added;
        this.dropped = dropped;
        this.size = size;
        this.heapBytes = heapBytes;
    }

    /** The same rules, which must be exactly those of that base. */
    public RuleSet keptIn(Base all) {
        return new RuleSet(all, RuleTree.EMPTY, RadixTree.empty(), all.size(), 0, textBytes, lastChange);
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
                base,
                others.added.with(rule),
                others.dropped,
                others.size + 1,
                others.heapBytes + heapBytesOf(rule),
                others.textBytes + textBytesOf(rule),
                others.lastChange.then(rule));
    }

    public RuleSet without(String name) {
        Rule rule = added.named(name);
        if (rule != null)
            return new RuleSet(
                    base,
                    added.without(name),
                    dropped,
                    size - 1,
                    heapBytes - heapBytesOf(rule),
                    textBytes - textBytesOf(rule),
                    lastChange.then(rule));
        Rule older = named(name);
        if (older == null) return this;
        return new RuleSet(
                base,
                added,
                dropped.update(name, none -> name),
                size - 1,
                heapBytes + RULE_BYTES,
                textBytes - textBytesOf(older),
                lastChange.then(older));
    }

    /** The rules that cover a tag, the shortest prefix first, and else in the order of their names. */
    public List<Rule> covering(String tag) {
        if (base == null) return added.covering(tag);
        List<Rule> found = new ArrayList<>();
        visitCovering(tag, found::add);
        return found;
    }

    /** Shows those one at a time, since together they may not fit the heap. Returns whether the visitor said yes to all. */
    public boolean visitCovering(String tag, Predicate<Rule> visitor) {
        var rules = new Coverings(tag);
        for (Rule rule = rules.next(); rule != null; rule = rules.next()) {
            if (!visitor.test(rule)) return false;
        }
        return true;
    }

    /** Whether the same rules cover the tag in both. It is false as soon as {@code goOn}, which sees each, says no. */
    public boolean coversAlike(String tag, RuleSet other, Predicate<Rule> goOn) {
        Coverings others = other.new Coverings(tag);
        return visitCovering(tag, rule -> rule.equals(others.next()) && goOn.test(rule)) && others.next() == null;
    }

    /** Says yes to every tag whose rules differ from those in {@code earlier}. If this came of that lately, to few others. */
    public Predicate<String> mayHaveChangedSince(RuleSet earlier) {
        Set<String> starts = new HashSet<>();
        for (Change change = lastChange; change != earlier.lastChange; change = change.previous) {
            if (change == null) return tag -> true;
            starts.add(change.tag);
        }
        int[] lengths = starts.stream().mapToInt(String::length).distinct().toArray();
        return tag -> {
            for (int length : lengths) {
                if (length <= tag.length() && starts.contains(tag.substring(0, length))) return true;
            }
            return false;
        };
    }

    /** What it takes to keep one of these rules. Those of a base are made for whoever asks. */
    public long bytesToKeep(Rule rule) {
        return base == null ? 0 : heapBytesOf(rule);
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

    /** Of all names, tags and types together, in UTF-8. */
    public long textBytes() {
        return textBytes;
    }

    private static long textBytesOf(Rule rule) {
        String text = rule.name() + rule.tag() + String.join("", rule.taken()) + String.join("", rule.returned());
        return text.getBytes(StandardCharsets.UTF_8).length;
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

    /** The tag or prefix of a rule that came or went. The chain is cut now and then, so that it stays short. */
    private static final class Change {
        private static final int MOST = 1024;

        final String tag;
        final int number;
        final @Nullable Change previous;

        Change(String tag, int number, @Nullable Change previous) {
            this.tag = tag;
            this.number = number;
            this.previous = previous;
        }

        Change then(Rule rule) {
            return number < MOST ? new Change(rule.tag(), number + 1, this) : new Change(rule.tag(), 0, null);
        }
    }

    /** Merges the recent rules that cover a tag with the base's. */
    private final class Coverings {
        private final List<Rule> recent;
        private final @Nullable BaseCursor older;
        private int taken;

        Coverings(String tag) {
            recent = added.covering(tag);
            older = base == null ? null : new BaseCursor(base.covering(tag));
        }

        @Nullable
        Rule next() {
            Rule old = older == null ? null : older.next;
            if (taken < recent.size() && (old == null || SHORTEST_PREFIX_FIRST.compare(recent.get(taken), old) < 0))
                return recent.get(taken++);
            if (older != null) older.advance();
            return old;
        }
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
                if (!visitor.test(next)) return false;
            }
            return true;
        }

        private void advance() {
            do next = rules.hasNext() ? rules.next() : null;
            while (next != null && isDropped(next.name()));
        }
    }
}
