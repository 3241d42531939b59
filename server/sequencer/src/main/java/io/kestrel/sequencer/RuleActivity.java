package io.kestrel.sequencer;

import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** For operators: how often each rule has declined, and which tags are judged most often. No verdict depends on it. */
public final class RuleActivity {
    public record HotTag(String tag, long balance, long atMost) {}

    /** @param hotTags the fullest first */
    public record OfRule(String name, long declined, List<HotTag> hotTags) {}

    /** For a sequencer that judges no balance. */
    static final RuleActivity UNUSED = new RuleActivity();

    private static final int SLOTS = 512;
    /** So that a tag whose rush is over gives way. */
    private static final int MOST_HITS = 1024;

    /** It does not keep the rule, which may be large and made for this verdict alone. */
    private static final class Slot {
        final String name;
        final int ruleHash;
        final long atMost;
        final String tag;
        long balance;
        int hits;

        Slot(Rule rule, String tag) {
            this.name = rule.name();
            this.ruleHash = rule.hashCode();
            this.atMost = rule.atMost();
            this.tag = tag;
        }

        boolean isOf(@Nullable Rule rule) {
            return rule != null && rule.name().equals(name) && rule.hashCode() == ruleHash;
        }
    }

    /** Each goes to the tag that is judged more often than all others that share it. */
    private final @Nullable Slot[] slots = new Slot[SLOTS];

    private final Map<String, Long> declined = new HashMap<>();

    /** @param balance as the verdict leaves it */
    synchronized void record(Balance.OfRule judged, long balance, boolean isDeclined) {
        if (isDeclined) declined.merge(judged.rule.name(), 1L, Long::sum);
        int at = (31 * judged.tag.hashCode() + judged.rule.name().hashCode()) & (SLOTS - 1);
        Slot slot = slots[at];
        if (slot != null && !(slot.tag.equals(judged.tag) && slot.isOf(judged.rule))) {
            if (--slot.hits > 0 && !slot.tag.equals(judged.tag)) return;
            slot = null;
        }
        if (slot == null) {
            slot = new Slot(judged.rule, judged.tag);
            slots[at] = slot;
        }
        slot.balance = balance;
        slot.hits = Math.min(MOST_HITS, slot.hits + 1);
    }

    /** The rules that have declined most, and others with hot tags. It forgets those that are no longer in force. */
    public List<OfRule> report(RuleSet rules, int mostRules, int mostTags) {
        Map<String, Long> counts;
        Map<String, List<HotTag>> tags = new HashMap<>();
        synchronized (this) {
            declined.keySet().removeIf(name -> rules.named(name) == null);
            counts = new HashMap<>(declined);
            List<Slot> hottestFirst = new ArrayList<>();
            for (Slot slot : slots) {
                if (slot != null && slot.isOf(rules.named(slot.name))) hottestFirst.add(slot);
            }
            hottestFirst.sort(Comparator.comparingInt(slot -> -slot.hits));
            for (Slot slot : hottestFirst) {
                List<HotTag> ofRule = tags.computeIfAbsent(slot.name, _ -> new ArrayList<>());
                if (ofRule.size() < mostTags) ofRule.add(new HotTag(slot.tag, slot.balance, slot.atMost));
                counts.putIfAbsent(slot.name, 0L);
            }
        }
        tags.values().forEach(ofRule -> ofRule.sort(Comparator.comparingLong(tag -> -tag.balance())));
        return counts.entrySet().stream()
                .map(rule -> new OfRule(rule.getKey(), rule.getValue(), tags.getOrDefault(rule.getKey(), List.of())))
                .sorted(Comparator.comparingLong(OfRule::declined).reversed().thenComparing(OfRule::name))
                .limit(mostRules)
                .collect(Collectors.toUnmodifiableList());
    }
}
