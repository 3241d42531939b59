package io.kestrel.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules in force at one place in the log. Immutable. Neither a change nor a look-up costs more for there being many. */
public final class RuleSet {
    public static final RuleSet EMPTY = new RuleSet(RadixTree.empty(), RadixTree.empty(), 0);

    private final RadixTree<Rule> byName;
    /** By tag or prefix. Each list is in the order of names, so which rule is named does not depend on the order of changes. */
    private final RadixTree<List<Rule>> byTag;

    private final int size;

    private RuleSet(RadixTree<Rule> byName, RadixTree<List<Rule>> byTag, int size) {
        this.byName = byName;
        this.byTag = byTag;
        this.size = size;
    }

    public int size() {
        return size;
    }

    public @Nullable Rule named(String name) {
        return byName.get(name);
    }

    /** In place of any rule of that name. */
    public RuleSet with(Rule rule) {
        RuleSet others = without(rule.name());
        return new RuleSet(
                others.byName.update(rule.name(), none -> rule),
                others.byTag.update(rule.tag(), rules -> plus(rules, rule)),
                others.size + 1);
    }

    public RuleSet without(String name) {
        Rule rule = named(name);
        if (rule == null) return this;
        return new RuleSet(
                byName.update(name, old -> null), byTag.update(rule.tag(), rules -> minus(rules, rule)), size - 1);
    }

    /** The rules that cover a tag, the shortest prefix first. It allocates only if there are several. */
    public List<Rule> covering(String tag) {
        List<Rule> found = List.of();
        int at = 0;
        for (var node = byTag.next(tag, at); node != null; node = node.next(tag, at)) {
            at += node.labelLength();
            List<Rule> here = node.value();
            if (here == null) continue;
            if (found.isEmpty() && here.size() == 1 && (here.get(0).isPrefix() || at == tag.length())) {
                found = here;
                continue;
            }
            found = new ArrayList<>(found);
            for (Rule rule : here) {
                if (rule.isPrefix() || at == tag.length()) found.add(rule);
            }
        }
        return found;
    }

    /** At most {@code limit} of the rules whose names come after {@code name}, in that order. */
    public List<Rule> after(String name, int limit) {
        List<Rule> rules = new ArrayList<>();
        byName.visit(rule -> {
            if (rules.size() < limit && rule.name().compareTo(name) > 0) rules.add(rule);
            return rules.size() < limit;
        });
        return rules;
    }

    public List<Rule> all() {
        return after("", size);
    }

    private static List<Rule> plus(@Nullable List<Rule> rules, Rule rule) {
        List<Rule> more = new ArrayList<>(rules == null ? List.of() : rules);
        more.add(rule);
        more.sort(Comparator.comparing(Rule::name));
        return List.copyOf(more);
    }

    private static @Nullable List<Rule> minus(@Nullable List<Rule> rules, Rule rule) {
        List<Rule> fewer = new ArrayList<>(rules == null ? List.of() : rules);
        fewer.remove(rule);
        return fewer.isEmpty() ? null : List.copyOf(fewer);
    }
}
