package io.kestrel.sequencer;

import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The balances that one append would change, in the order in which it is judged: its limits, and then the rules. */
final class Balances {
    /** Up to this many, looking through them is cheaper than a map. */
    private static final int FEW = 16;

    private final FlatGroup group;
    private final int member;
    private final List<Balance> all = new ArrayList<>(2);
    private final int ofLimits;
    private @Nullable Map<String, Balance.OfRule> byTag;

    Balances(FlatGroup group, int member, RuleSet rules) {
        this.group = group;
        this.member = member;
        for (int number = 0, at = group.firstLimit(member);
                at < group.endOfLimits(member);
                number++, at = group.end(at)) {
            var balance = new Balance.OfLimit(group, member, number, at);
            if (!balance.isLeftAsItWas()) all.add(balance);
        }
        ofLimits = all.size();
        derive(rules);
    }

    int size() {
        return all.size();
    }

    Balance get(int index) {
        return all.get(index);
    }

    void advance(History history) {
        for (int i = 0; i < all.size(); i++) all.get(i).advance(history);
    }

    boolean areCountedThrough(long position) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).through() < position) return false;
        }
        return true;
    }

    /** Most changes of the rules leave an append's balances as they were, and then their counts are kept. */
    void switchTo(RuleSet rules) {
        List<Balance> ofRules = all.subList(ofLimits, all.size());
        List<Balance> before = List.copyOf(ofRules);
        ofRules.clear();
        derive(rules);
        for (int i = 0; i < Math.min(before.size(), all.size() - ofLimits); i++)
            all.get(ofLimits + i).continueFrom(before.get(i).state());
    }

    private void derive(RuleSet rules) {
        if (rules.size() == 0) return;
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            String type = group.text(group.type(event, 0));
            for (int t = 0; t < group.tags(event); t++) {
                String tag = group.text(group.tag(event, t));
                List<Rule> covering = rules.covering(tag);
                for (int r = 0; r < covering.size(); r++) {
                    int change = covering.get(r).change(type);
                    if (change == 0) continue;
                    Balance balance = balanceOf(covering.get(r), tag, group.hash(group.tag(event, t)));
                    if (balance.summed() instanceof SummedTag summed)
                        summed.addOwn(change, group.amount(group.tag(event, t)));
                    else balance.change += change;
                }
            }
        }
        byTag = null;
        all.removeIf(Balance::isLeftAsItWas);
    }

    private Balance balanceOf(Rule rule, String tag, int tagHash) {
        if (byTag == null && all.size() - ofLimits > FEW) {
            Map<String, Balance.OfRule> map = new HashMap<>();
            for (Balance balance : all.subList(ofLimits, all.size())) link((Balance.OfRule) balance, map);
            byTag = map;
        }
        if (find(rule, tag) instanceof Balance known) return known;
        var added = rule.sum() ? new Balance.OfSummingRule(rule, tag, tagHash) : new Balance.OfRule(rule, tag, tagHash);
        all.add(added);
        if (byTag != null) link(added, byTag);
        return added;
    }

    private @Nullable Balance find(Rule rule, String tag) {
        if (byTag != null) {
            Balance.OfRule known = byTag.get(tag);
            while (known != null && !known.rule.name().equals(rule.name())) known = known.sameTag;
            return known;
        }
        for (int i = ofLimits; i < all.size(); i++) {
            if (all.get(i) instanceof Balance.OfRule known
                    && known.tag.equals(tag)
                    && known.rule.name().equals(rule.name())) return known;
        }
        return null;
    }

    private static void link(Balance.OfRule balance, Map<String, Balance.OfRule> byTag) {
        balance.sameTag = byTag.put(balance.tag, balance);
    }
}
