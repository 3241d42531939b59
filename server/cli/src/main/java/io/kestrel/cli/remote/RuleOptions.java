package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.model.Limit;
import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a rule. */
final class RuleOptions {
    @Option(names = "--tag", paramLabel = "TAG", description = "The one tag that it covers.")
    @Nullable
    String tag;

    @Option(
            names = "--tag-prefix",
            paramLabel = "PREFIX",
            description = "Or it covers every tag that begins so, each with a balance of its own.")
    @Nullable
    String tagPrefix;

    @Option(names = "--taken", paramLabel = "TYPE", split = ",", description = "The event types that take a unit.")
    List<String> taken = new ArrayList<>();

    @Option(names = "--returned", paramLabel = "TYPE", split = ",", description = "Those that give one back.")
    List<String> returned = new ArrayList<>();

    @Option(names = "--at-most", paramLabel = "N", description = "How high a balance may go.")
    @Nullable
    Long atMost;

    @Option(
            names = "--sum",
            description = "Sum the events' amounts in place of counting them. --at-most may then be left out.")
    boolean sum;

    boolean isGiven() {
        return tag != null || tagPrefix != null || !taken.isEmpty() || !returned.isEmpty() || atMost != null || sum;
    }

    Rule toRule(String name) {
        String covered = tag != null ? tag : tagPrefix;
        if (covered == null || (tag != null && tagPrefix != null))
            throw CommandFailure.invalid("A rule needs either --tag or --tag-prefix.");
        if (taken.isEmpty())
            throw CommandFailure.invalid("A rule needs --taken, with the event types that take a unit.");
        if (atMost == null && sum) atMost = Limit.UNBOUNDED;
        if (atMost == null || atMost < 0) throw CommandFailure.invalid("A rule needs --at-most, of 0 or more.");
        return new Rule(name, covered, tag == null, taken, returned, atMost, sum);
    }
}
