package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TypeSet;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Settlement;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.FollowUps;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call about the follow-ups that rules decline, in any protocol. Each method blocks. The list and a retry show events of any type,
 * so their token must read all. To settle one, it must also be allowed to append its events.
 */
public final class FollowUpCalls {
    private final FollowUps followUps;
    private final Permit permit;
    private final Numbering numbering;
    private final Caller caller;

    FollowUpCalls(FollowUps followUps, Permit permit, Numbering numbering, Caller caller) {
        this.numbering = numbering;
        this.followUps = followUps;
        this.permit = permit;
        this.caller = caller;
    }

    public DeclinedFollowUps declined(Position after) {
        permit.requireToReadEverything();
        return followUps.declined(numbering.position("after", after), caller).join();
    }

    public Settlement retry(Position position, boolean force) {
        return followUps
                .retry(numbering.position("position", position), force, scopeCheck(), caller)
                .join();
    }

    public Settlement dismiss(Position position) {
        return followUps
                .dismiss(numbering.position("position", position), scopeCheck(), caller)
                .join();
    }

    /** A page of a check of a rule: its tags, and after the last of them the pending follow-ups. Those name only the rule's tags. */
    RuleViolations check(Rule rule, String after, Supplier<RuleViolations> ofTags) {
        if (followUps.continuesCheck(rule, after))
            return followUps.check(rule, after, caller).join();
        RuleViolations tags = ofTags.get();
        if (!tags.resumeAfter().isEmpty()) return tags;
        RuleViolations pending = followUps.check(rule, "", caller).join();
        return new RuleViolations(
                tags.head(), tags.violations(), tags.checked(), pending.resumeAfter(), pending.followUps());
    }

    private @Nullable Consumer<String> scopeCheck() {
        permit.requireToReadEverything();
        TypeSet appendable = permit.scope().appends();
        if (appendable.isAll()) return null;
        return type -> {
            if (!appendable.contains(type)) throw ScopeCheck.notAppendable(permit, "followUp.events", type);
        };
    }
}
