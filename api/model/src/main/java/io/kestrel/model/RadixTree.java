package io.kestrel.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An immutable map from text, ordered by key. A change copies only the path to its key, and a look-up allocates nothing. */
final class RadixTree<V> {
    /** What this node adds to the keys below it. Only the root's is empty. */
    private final String label;

    private final @Nullable V value;
    /** The first character of each child's label, ascending. */
    private final char[] initials;

    private final List<RadixTree<V>> children;

    private RadixTree(String label, @Nullable V value, List<RadixTree<V>> children) {
        this.label = label;
        this.value = value;
        this.children = children;
        this.initials = new char[children.size()];
        for (int i = 0; i < initials.length; i++)
            initials[i] = children.get(i).label.charAt(0);
    }

    static <V> RadixTree<V> empty() {
        return new RadixTree<>("", null, List.of());
    }

    @Nullable
    V value() {
        return value;
    }

    int labelLength() {
        return label.length();
    }

    /** The child whose whole label is next in {@code key}, from {@code at} on. */
    @Nullable
    RadixTree<V> next(String key, int at) {
        int index = at < key.length() ? Arrays.binarySearch(initials, key.charAt(at)) : -1;
        return index >= 0 && key.startsWith(children.get(index).label, at) ? children.get(index) : null;
    }

    @Nullable
    V get(String key) {
        RadixTree<V> node = this;
        for (int at = 0; at < key.length(); at += node.label.length()) {
            node = node.next(key, at);
            if (node == null) return null;
        }
        return node.value;
    }

    /** {@code change} takes the key's value and gives the new one. Null stands for none. */
    RadixTree<V> update(String key, UnaryOperator<@Nullable V> change) {
        if (key.isEmpty()) return new RadixTree<>(label, change.apply(value), children);
        List<RadixTree<V>> changed = new ArrayList<>(children);
        int index = Arrays.binarySearch(initials, key.charAt(0));
        RadixTree<V> child = index >= 0 ? changed.remove(index).splitFor(key) : new RadixTree<>(key, null, List.of());
        child = child.update(key.substring(child.label.length()), change);
        if (child.value == null && child.children.size() == 1) {
            RadixTree<V> only = child.children.get(0);
            child = new RadixTree<>(child.label + only.label, only.value, only.children);
        }
        if (child.value != null || !child.children.isEmpty()) changed.add(index >= 0 ? index : -index - 1, child);
        return new RadixTree<>(label, value, List.copyOf(changed));
    }

    /** An equal tree whose label is a prefix of {@code key}. */
    private RadixTree<V> splitFor(String key) {
        int common = 0;
        while (common < Math.min(key.length(), label.length()) && key.charAt(common) == label.charAt(common)) common++;
        if (common == label.length()) return this;
        return new RadixTree<>(
                label.substring(0, common), null, List.of(new RadixTree<>(label.substring(common), value, children)));
    }

    /** Shows the values in order until the visitor says no. Returns whether it saw them all. */
    boolean visit(Predicate<V> visitor) {
        if (value != null && !visitor.test(value)) return false;
        for (RadixTree<V> child : children) {
            if (!child.visit(visitor)) return false;
        }
        return true;
    }
}
