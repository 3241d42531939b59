package io.kestrel.protocol;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.model.Consistency;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;

/** Maps the messages about rules to the model and back. See {@link FromWire} for what it throws. */
public final class RuleWire {
    private RuleWire() {}

    public static Wire.Rule toWire(Rule rule) {
        var wire = Wire.Rule.newBuilder()
                .setName(rule.name())
                .addAllTaken(rule.taken())
                .addAllReturned(rule.returned())
                .setSum(rule.sum());
        if (rule.hasUpperBound()) wire.setAtMost(rule.atMost());
        return (rule.isPrefix() ? wire.setTagPrefix(rule.tag()) : wire.setTag(rule.tag())).build();
    }

    public static Rule fromWire(Wire.Rule wire) {
        FromWire.requireKnownFields(wire);
        if (!wire.hasTag() && !wire.hasTagPrefix()) throw malformed("tag", "is missing; give a tag or a tag_prefix");
        return new Rule(
                wire.getName(),
                wire.hasTag() ? wire.getTag() : wire.getTagPrefix(),
                wire.hasTagPrefix(),
                wire.getTakenList(),
                wire.getReturnedList(),
                wire.getSum() && !wire.hasAtMost() ? Limit.UNBOUNDED : FromWire.unsigned("at_most", wire.getAtMost()),
                wire.getSum());
    }

    public static AdminWire.RuleChange toWire(RuleChange change) {
        var wire = AdminWire.RuleChange.newBuilder().setKey(change.key()).setForce(change.force());
        Rule rule = change.rule();
        return (rule == null ? wire.setRemove(change.name()) : wire.setSet(toWire(rule))).build();
    }

    /** A change without a key is given a new one. */
    public static RuleChange fromWire(AdminWire.RuleChange wire) {
        FromWire.requireKnownFields(wire);
        String key = wire.getKey().isEmpty() ? Keys.next() : wire.getKey();
        return switch (wire.getChangeCase()) {
            case SET -> new RuleChange(wire.getSet().getName(), fromWire(wire.getSet()), key, wire.getForce());
            case REMOVE -> new RuleChange(wire.getRemove(), null, key);
            case CHANGE_NOT_SET -> throw malformed("set", "is missing; give a rule to set, or a name to remove");
        };
    }

    public static Wire.ListRulesRequest listRequest(String afterName, Consistency consistency) {
        var wire = Wire.ListRulesRequest.newBuilder().setAfter(afterName);
        if (consistency instanceof Consistency.AtLeast reach)
            wire.setAtLeast(reach.position().value());
        return wire.build();
    }

    public static Wire.RuleList toWire(RuleList list) {
        var wire = Wire.RuleList.newBuilder().setHead(list.head().value()).setTruncated(list.truncated());
        for (Rule rule : list.rules()) wire.addRules(toWire(rule));
        return wire.build();
    }

    public static RuleList fromWire(Wire.RuleList wire) {
        return new RuleList(
                Position.of(wire.getHead()),
                wire.getRulesList().stream().map(RuleWire::fromWire).toList(),
                wire.getTruncated());
    }

    public static AdminWire.RuleViolations toWire(RuleViolations page) {
        var wire = AdminWire.RuleViolations.newBuilder()
                .setHead(page.head().value())
                .setChecked(page.checked())
                .setResumeAfter(page.resumeAfter());
        for (RuleViolations.AtRisk followUp : page.followUps())
            wire.addFollowUpsBuilder().setPosition(followUp.position().value()).setReason(followUp.reason());
        for (RuleViolations.Violation violation : page.violations())
            wire.addViolationsBuilder()
                    .setTag(violation.tag())
                    .setBalance(violation.balance())
                    .setMissingAmounts(violation.missingAmounts())
                    .addAllMissingAt(
                            violation.missingAt().stream().map(Position::value).toList());
        return wire.build();
    }

    public static RuleViolations fromWire(AdminWire.RuleViolations wire) {
        return new RuleViolations(
                Position.of(wire.getHead()),
                wire.getViolationsList().stream()
                        .map(violation -> new RuleViolations.Violation(
                                violation.getTag(),
                                violation.getBalance(),
                                violation.getMissingAmounts(),
                                violation.getMissingAtList().stream()
                                        .map(Position::of)
                                        .toList()))
                        .toList(),
                wire.getChecked(),
                wire.getResumeAfter(),
                wire.getFollowUpsList().stream()
                        .map(followUp ->
                                new RuleViolations.AtRisk(Position.of(followUp.getPosition()), followUp.getReason()))
                        .toList());
    }
}
