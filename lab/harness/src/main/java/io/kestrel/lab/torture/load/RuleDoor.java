package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Call;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.time.Duration;
import java.util.List;

/** One node's calls for rules. They block, and throw when they get no answer. */
interface RuleDoor {
    String node();

    Call.Route route();

    /** Returns the position after which it holds. */
    Position change(RuleChange change, Duration timeout);

    List<Rule> rules(Duration timeout);
}
