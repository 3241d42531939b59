package io.kestrel.sequencer;

import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The balances that one append would change, in the order in which it is judged: its limits, and then the rules. Those of rules are an object each while they are few, and otherwise {@link RuledTags}. */
final class Balances {
    /** Up to this many, looking through them is cheaper than a map. */
    private static final int FEW = 16;

    /** In a whole group. With more, deriving them again after a change of the rules would hold up the serial step. */
    static final int MOST_TAGS_WITH_OBJECTS = 256;

    /** With its slot, and its copy for a resend or for a change of the rules. */
    private static final int OBJECT_BYTES = 200;

    /** About fifteen usual rules. */
    private static final int MOST_OBJECT_BYTES_A_TAG = 3 << 10;

    private final FlatGroup group;
    private final int member;
    private final List<Balance> all = new ArrayList<>(2);
    private final int ofLimits;
    private @Nullable Map<String, Balance.OfRule> byTag;

    private final MemoryGrant grant;
    private RuleSet rules;
    private long objectBytes;
    private long grantedBytes;

    /** Whether those of the rules are in {@link #ruled}, which is null until they are next advanced. */
    private boolean areMany;

    private @Nullable RuledTags ruled;
    private RuledTags.@Nullable Progress earlier;

    /** @param isWide whether the group has more than {@link #MOST_TAGS_WITH_OBJECTS} */
    Balances(FlatGroup group, int member, RuleSet rules, boolean isWide, MemoryGrant grant) {
        this.group = group;
        this.member = member;
        this.rules = rules;
        this.areMany = isWide;
        this.grant = grant;
        for (int number = 0, at = group.firstLimit(member);
                at < group.endOfLimits(member);
                number++, at = group.end(at)) {
            var balance = new Balance.OfLimit(group, member, number, at);
            if (!balance.isLeftAsItWas()) all.add(balance);
        }
        ofLimits = all.size();
        derive();
    }

    /** Those that are objects. */
    int size() {
        return all.size();
    }

    Balance get(int index) {
        return all.get(index);
    }

    boolean areAllObjects() {
        return !areMany || rules.size() == 0;
    }

    IntStream hashesOfRuledTags() {
        return ruled == null ? IntStream.empty() : ruled.tagHashes();
    }

    boolean tryToAdopt(ByteBuffer counts, long position) {
        takeRoomForObjects();
        for (int i = 0; i < all.size(); i++) {
            if (!all.get(i).tryToAdopt(counts, position)) return false;
        }
        return true;
    }

    private void takeRoomForObjects() {
        grant.take(Math.max(0, objectBytes - grantedBytes));
        grantedBytes = Math.max(grantedBytes, objectBytes);
    }

    void advance(History history) {
        takeRoomForObjects();
        for (int i = 0; i < all.size(); i++) {
            history.spend(TagUses.STEPS_A_LOOK);
            all.get(i).advance(history);
        }
        if (areAllObjects()) return;
        if (ruled != null && !ruled.trySwitchTo(rules, history)) discardRuled();
        if (ruled == null) ruled = new RuledTags(group, member, rules, grant, history);
        if (earlier != null) ruled.continueFrom(earlier, history);
        earlier = null;
        ruled.advance(history);
    }

    void takeIn(SliceHistory slice) {
        for (int i = 0; i < all.size(); i++) all.get(i).takeIn(slice);
        if (ruled != null) ruled.takeIn(slice);
    }

    boolean areCountedThrough(long position) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).through() < position) return false;
        }
        return areAllObjects()
                || (ruled != null && ruled.trySwitchQuicklyTo(rules) && ruled.areCountedThrough(position));
    }

    boolean canBeJudged(Window window) {
        return ruled == null || ruled.canBeJudged(window);
    }

    /** Null if the append keeps to all of them, after every event in the window. */
    @Nullable
    Reason reasonToDecline(Window window, RuleActivity activity) {
        for (int i = 0; i < all.size(); i++) {
            Balance balance = all.get(i);
            if (balance.allowsAtTip(window)) continue;
            if (balance instanceof Balance.OfRule ofRule) activity.record(ofRule, balance.atTip(), true);
            return balance.broken(balance.atTip());
        }
        if (ruled != null && ruled.reasonToDecline(window, activity) instanceof Reason reason) return reason;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i) instanceof Balance.OfRule passed) activity.record(passed, passed.afterAppend(), false);
        }
        if (ruled != null) ruled.recordPassed(window, activity);
        return null;
    }

    FindingsDigest.OfBalances digest() {
        var digest = new FindingsDigest.OfBalances();
        all.forEach(digest::add);
        if (ruled != null) ruled.addTo(digest);
        return digest;
    }

    /** Of those that are not objects. */
    RuledTags.@Nullable Progress progress() {
        return earlier != null || ruled == null ? earlier : ruled.progress();
    }

    void continueFrom(RuledTags.@Nullable Progress progress) {
        earlier = progress;
    }

    /** Most changes of the rules leave an append's balances as they were, and then their counts are kept. */
    void switchTo(RuleSet changed) {
        rules = changed;
        if (areAllObjects()) discardRuled();
        List<Balance> ofRules = all.subList(ofLimits, all.size());
        List<Balance> before = List.copyOf(ofRules);
        ofRules.clear();
        derive();
        for (int i = 0; i < Math.min(before.size(), all.size() - ofLimits); i++)
            all.get(ofLimits + i).continueFrom(before.get(i).state());
    }

    private void discardRuled() {
        if (ruled != null) ruled.discard();
        ruled = null;
    }

    private void derive() {
        objectBytes = 0;
        if (areMany || rules.size() == 0) return;
        areMany = !tryToDeriveObjects();
        byTag = null;
        if (areMany) {
            all.subList(ofLimits, all.size()).clear();
            objectBytes = 0;
        }
        all.removeIf(Balance::isLeftAsItWas);
    }

    private boolean tryToDeriveObjects() {
        long tags = 0;
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            String type = group.text(group.type(event, 0));
            tags += group.tags(event);
            for (int number = 0; number < group.tags(event); number++) {
                if (!tryToDerive(type, group.tag(event, number), MOST_OBJECT_BYTES_A_TAG * tags)) return false;
            }
        }
        return true;
    }

    private boolean tryToDerive(String type, int place, long mostBytes) {
        String tag = group.text(place);
        return rules.visitCovering(tag, rule -> {
            objectBytes += (rule.sum() ? 2L : 1L) * OBJECT_BYTES + rules.bytesToKeep(rule);
            int change = rule.change(type);
            if (change != 0) {
                Balance balance = balanceOf(rule, tag, group.hash(place));
                if (balance.summed() instanceof SummedTag summed) summed.addOwn(change, group.amount(place));
                else balance.change += change;
            }
            return objectBytes <= mostBytes;
        });
    }

    private Balance balanceOf(Rule rule, String tag, int tagHash) {
        if (byTag == null && all.size() - ofLimits > FEW) {
            Map<String, Balance.OfRule> map = new HashMap<>();
            for (Balance balance : all.subList(ofLimits, all.size())) link((Balance.OfRule) balance, map);
            byTag = map;
        }
        if (find(rule, tag) instanceof Balance known) return known;
        Balance.OfRule added = Balance.of(rule, tag, tagHash);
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
