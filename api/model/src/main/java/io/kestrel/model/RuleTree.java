package io.kestrel.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rules on the heap. Immutable. Neither a change nor a look-up costs more for there being many. */
final class RuleTree {
    static final RuleTree EMPTY = new RuleTree(RadixTree.empty(), RadixTree.empty(), 0);

    private final RadixTree<Rule> byName;
    /** By tag or prefix. Each list is in the order of names, so which rule is named does not depend on the order of changes. */
    private final RadixTree<List<Rule>> byTag;

    private final int size;

    private RuleTree(RadixTree<Rule> byName, RadixTree<List<Rule>> byTag, int size) {
        this.byName = byName;
        this.byTag = byTag;
        this.size = size;
    }

    int size() {
        return size;
    }

    @Nullable
    Rule named(String name) {
        return byName.get(name);
    }

    /** In place of any rule of that name. */
    RuleTree with(Rule rule) {
        RuleTree others = without(rule.name());
        return new RuleTree(
                others.byName.update(rule.name(), none -> rule),
                others.byTag.update(rule.tag(), rules -> plus(rules, rule)),
                others.size + 1);
    }

    RuleTree without(String name) {
        Rule rule = named(name);
        if (rule == null) return this;
        return new RuleTree(
                byName.update(name, old -> null), byTag.update(rule.tag(), rules -> minus(rules, rule)), size - 1);
    }

    /** The rules that cover a tag, the shortest prefix first. It allocates only if there are several. */
    List<Rule> covering(String tag) {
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

    /** Shows the rules in the order of their names until the visitor says no. Returns whether it saw them all. */
    boolean visit(Predicate<Rule> visitor) {
        return byName.visit(visitor);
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
