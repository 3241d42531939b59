package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.cli.common.Table;
import io.kestrel.client.Admin;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rule",
        synopsisSubcommandLabel = "COMMAND",
        description = {
            "List, set, remove and check the limits that the store applies to every append.",
            "A rule keeps the balance of each tag that it covers between 0 and --at-most: the tag's events of a --taken type, less those of a --returned type, over all history. With --sum it is the sum of their amounts."
        },
        footer = """

        Examples:
          kestrel rule set six-a-fan --tag-prefix fan: --at-most 6 \\
            --taken SeatHeld,SeatSold --returned SeatReleased,SeatRefunded
          kestrel rule set early --tag code:EARLY --at-most 10000 \\
            --taken SeatHeld,SeatSold --returned SeatReleased,SeatRefunded
          kestrel rule set cards --tag-prefix card: --sum \\
            --taken CardLoaded --returned CardCharged
          kestrel rule check six-a-fan
          kestrel rule remove early""")
public final class RuleCommand {
    @Command(description = "Show the rules in force.")
    void list(@Mixin ConnectOptions connection, @Mixin Output output) {
        connection.read(client -> {
            List<Rule> rules = client.admin().rules();
            var table = new Table("NAME", "COVERS", "AT MOST", "TAKEN", "RETURNED");
            for (Rule rule : rules) {
                table.add(
                        rule.name(),
                        rule.tag() + (rule.isPrefix() ? "*" : ""),
                        (rule.hasUpperBound() ? rule.atMost() : "any") + (rule.sum() ? " (sum)" : ""),
                        String.join(",", rule.taken()),
                        String.join(",", rule.returned()));
            }
            output.results(
                    () -> rules.isEmpty() ? "There are no rules." : table.toString(),
                    () -> rules.stream().map(RuleCommand::toJson));
        });
    }

    @Command(
            sortOptions = false,
            description =
                    "Set a rule, in place of any of the same name. It holds at once, and counts all earlier events.")
    void set(
            @Parameters(paramLabel = "NAME", description = "Letters, digits and . _ : -") String name,
            @Mixin RuleOptions options,
            @Option(names = "--force", description = "Set it although it would decline pending follow-ups.")
                    boolean force,
            @Mixin ChangeKey key,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        Rule rule = options.toRule(name);
        try (KestrelClient client = connection.open()) {
            Position position = key.settle(client.admin(), name, rule, force);
            output.result(
                    () -> "%s holds for every append after position %s.".formatted(name, position),
                    () -> toJson(rule).put("position", position.value()).put("cursor", position.cursor()));
            if (position.value() == 0) return;
            new UnusedNames(client, output).noteThoseOf(rule);
            output.note("'kestrel rule check " + name + "' shows whether earlier events break it.");
        }
    }

    @Command(description = "Remove a rule. Keys that it has declined stay closed.")
    void remove(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ChangeKey key,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            boolean existed =
                    client.admin().rules().stream().anyMatch(rule -> rule.name().equals(name));
            Position position = key.settle(client.admin(), name, null, false);
            output.result(
                    () -> existed
                            ? "%s is removed, as of position %s.".formatted(name, position)
                            : "There was no rule named " + name + ".",
                    () -> json().put("name", name)
                            .put("existed", existed)
                            .put("position", position.value())
                            .put("cursor", position.cursor()));
        }
    }

    @Command(
            sortOptions = false,
            description = {
                "List the tags whose balance is above a rule's limit, or below zero. For a rule that sums, also list the events that lack an amount. Then list the pending follow-ups that it would decline.",
                "It checks the named rule, or else all. To try a rule before you set it, give the options of 'set'."
            },
            footer = "%nExit codes:%n  0 nothing was found, 1 something was, 2 invalid, 4 unavailable")
    int check(
            @Parameters(arity = "0..1", paramLabel = "NAME") @Nullable String name,
            @Mixin RuleOptions options,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            Admin admin = client.admin();
            List<Rule> rules = options.isGiven()
                    ? List.of(options.toRule(Objects.requireNonNullElse(name, "unnamed")))
                    : admin.rules().stream()
                            .filter(rule -> name == null || rule.name().equals(name))
                            .toList();
            if (rules.isEmpty() && name != null)
                throw CommandFailure.invalid("There is no rule named " + name + ". See 'kestrel rule list'.");
            var checked = new AtomicLong();
            var broken = new AtomicLong();
            var missing = new AtomicLong();
            var atRisk = new AtomicLong();
            Map<Rule, Long> tagsByRule = new LinkedHashMap<>();
            Progress.during(
                    () -> rules.forEach(rule -> tagsByRule.put(
                            rule, checkEveryPage(admin, rule, checked, broken, missing, atRisk, output))),
                    output,
                    () -> "checked %,d tags".formatted(checked.get()));
            var unused = new UnusedNames(client, output);
            tagsByRule.forEach((rule, tags) -> {
                if (rule.isPrefix()) output.note("%s: tags under its prefix: %,d.".formatted(rule.name(), tags));
                unused.noteThoseOf(rule);
            });
            output.note("Rules: %,d. Tags checked: %,d. Out of range: %,d."
                    .formatted(rules.size(), checked.get(), broken.get()));
            if (missing.get() > 0)
                output.note("Events without an amount, which count as zero: %,d.".formatted(missing.get()));
            if (atRisk.get() > 0)
                output.note("Pending follow-ups that would be declined: %,d.".formatted(atRisk.get()));
            return broken.get() + missing.get() + atRisk.get() == 0 ? ExitCode.OK : ExitCode.FAILED;
        }
    }

    /** Returns how many tags the rule covers. */
    private static long checkEveryPage(
            Admin admin,
            Rule rule,
            AtomicLong checked,
            AtomicLong broken,
            AtomicLong missing,
            AtomicLong atRisk,
            Output output) {
        long checkedBefore = checked.get();
        String after = "";
        do {
            RuleViolations page = admin.checkRule(rule, after);
            for (RuleViolations.Violation found : page.violations()) {
                output.result(
                        () -> describe(rule, found),
                        () -> toJson(rule, found).put("head", page.head().value()));
                if (!rule.isInRange(found.balance())) broken.incrementAndGet();
                missing.addAndGet(found.missingAmounts());
            }
            for (RuleViolations.AtRisk followUp : page.followUps())
                output.result(
                        () -> "%s: would decline the follow-up of position %s, since %s"
                                .formatted(rule.name(), followUp.position(), EventFormat.printable(followUp.reason())),
                        () -> json().put("rule", rule.name())
                                .put("followUp", followUp.position().value())
                                .put("reason", followUp.reason()));
            atRisk.addAndGet(page.followUps().size());
            checked.addAndGet(page.checked());
            after = page.resumeAfter();
        } while (!after.isEmpty() && !output.isClosed());
        return checked.get() - checkedBefore;
    }

    private static String describe(Rule rule, RuleViolations.Violation found) {
        String text = "%s: %s has %d".formatted(rule.name(), EventFormat.printable(found.tag()), found.balance());
        if (!rule.isInRange(found.balance()))
            text += ", which is " + (found.balance() < 0 ? "below 0" : "above " + rule.atMost());
        if (found.missingAmounts() == 0) return text;
        long unnamed = found.missingAmounts() - found.missingAt().size();
        return text + "; no amount at position "
                + found.missingAt().stream().map(Position::toString).collect(Collectors.joining(", "))
                + (unnamed > 0 ? " and %,d more".formatted(unnamed) : "");
    }

    private static ObjectNode toJson(Rule rule, RuleViolations.Violation found) {
        ObjectNode json =
                json().put("rule", rule.name()).put("tag", found.tag()).put("balance", found.balance());
        if (rule.hasUpperBound()) json.put("atMost", rule.atMost());
        if (found.missingAmounts() > 0)
            found.missingAt().stream()
                    .map(Position::value)
                    .forEach(json.put("missingAmounts", found.missingAmounts()).putArray("missingAt")::add);
        return json;
    }

    static ObjectNode toJson(Rule rule) {
        ObjectNode json = json().put("name", rule.name()).put(rule.isPrefix() ? "tagPrefix" : "tag", rule.tag());
        rule.taken().forEach(json.putArray("taken")::add);
        rule.returned().forEach(json.putArray("returned")::add);
        if (rule.hasUpperBound()) json.put("atMost", rule.atMost());
        return rule.sum() ? json.put("sum", true) : json;
    }

    private static ObjectNode json() {
        return JsonNodeFactory.instance.objectNode();
    }
}
