package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.Admin;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Position;
import io.kestrel.model.Settlement;
import io.kestrel.model.UnavailableException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow-up",
        synopsisSubcommandLabel = "COMMAND",
        description = {
            "List, retry and dismiss the follow-ups that a rule has declined.",
            "One is known by the last position of the append that carries it. It raises an alert until it is retried or dismissed."
        },
        footer = """

        Examples:
          kestrel follow-up declined
          kestrel follow-up retry 17
          kestrel follow-up dismiss 17""")
public final class FollowUpCommand {
    static final class Chosen {
        @Parameters(arity = "0..*", paramLabel = "CURSOR", description = "As 'kestrel follow-up declined' shows it.")
        List<Long> positions = List.of();

        @Option(names = "--all", description = "Every one that is listed, in place of positions.")
        boolean all;
    }

    @Command(description = "Show those that have been neither retried nor dismissed.")
    void declined(@Mixin ConnectOptions connection, @Mixin Output output) {
        try (KestrelClient client = connection.open()) {
            DeclinedFollowUps last = forEachListed(
                    client.admin(), output, entry -> output.result(() -> describe(entry), () -> toJson(entry)));
            output.note("Declined and unsettled: %,d.".formatted(last.unsettled()));
        }
    }

    @Command(
            description = {
                "Judge declined follow-ups anew, by their 'unless' and the rules that are in force now. Each commits at most once.",
                "If later events carry its tags, one is refused, and they are listed: a late release could free another fan's seat."
            },
            footer =
                    "%nExit codes:%n  0 committed or dropped, 2 invalid, 3 later events carry its tags or it was dismissed,%n  5 unknown, 6 declined again")
    int retry(
            @Mixin Chosen chosen,
            @Option(names = "--force", description = "Commit it although later events carry its tags.") boolean force,
            @Mixin ConnectOptions connection,
            @Mixin Output output) {
        if (force && chosen.all)
            throw CommandFailure.invalid("--force needs positions. Look at the later events of each one first.");
        return settle(
                chosen,
                connection,
                output,
                (admin, position) -> admin.retryFollowUp(position, force),
                outcome -> switch (outcome) {
                    case COMMITTED, DROPPED -> ExitCode.OK;
                    case OVERTAKEN, DISMISSED -> ExitCode.CONFLICT;
                    case DECLINED -> ExitCode.DECLINED;
                });
    }

    @Command(
            description = "Give declined follow-ups up for good. Their events are never appended.",
            footer = "%nExit codes:%n  0 dismissed, 2 invalid, 3 a retry has committed it, 5 unknown")
    int dismiss(@Mixin Chosen chosen, @Mixin ConnectOptions connection, @Mixin Output output) {
        return settle(
                chosen,
                connection,
                output,
                Admin::dismissFollowUp,
                outcome -> outcome == Settlement.Outcome.DISMISSED ? ExitCode.OK : ExitCode.CONFLICT);
    }

    /** Returns the highest of their exit codes. */
    private static int settle(
            Chosen chosen,
            ConnectOptions connection,
            Output output,
            BiFunction<Admin, Position, Settlement> attempt,
            ToIntFunction<Settlement.Outcome> exitCode) {
        if (chosen.all != chosen.positions.isEmpty()) throw CommandFailure.invalid("Give either positions or --all.");
        List<Position> given = chosen.positions.stream().map(Position::of).toList();
        var highest = new AtomicInteger(ExitCode.OK);
        try (KestrelClient client = connection.open()) {
            Consumer<Position> settleOne = position -> {
                Settlement answer;
                try {
                    answer = attempt.apply(client.admin(), position);
                } catch (UnavailableException e) {
                    throw new CommandFailure(
                            ExitCode.UNKNOWN,
                            "Position %s: %s\nThis command is safe to repeat.".formatted(position, e.getMessage()));
                }
                output.result(() -> describe(position, answer), () -> toJson(position, answer));
                highest.accumulateAndGet(exitCode.applyAsInt(answer.outcome()), Math::max);
            };
            if (chosen.all) forEachListed(client.admin(), output, entry -> settleOne.accept(entry.position()));
            else given.forEach(settleOne);
        }
        return highest.get();
    }

    /** Returns the last page, which has the totals. */
    private static DeclinedFollowUps forEachListed(
            Admin admin, Output output, Consumer<DeclinedFollowUps.Entry> action) {
        DeclinedFollowUps page = admin.declinedFollowUps(Position.START);
        while (!page.followUps().isEmpty() && !output.isClosed()) {
            page.followUps().forEach(action);
            page = admin.declinedFollowUps(page.followUps().getLast().position());
        }
        if (page.unlisted() > 0)
            output.note("Not listed yet, since the leader is still searching the log for them: %,d."
                    .formatted(page.unlisted()));
        return page;
    }

    private static String describe(DeclinedFollowUps.Entry entry) {
        return EventFormat.printable("%s  due %s  %s  %s: %s"
                .formatted(
                        EventFormat.place(entry.position()),
                        entry.due(),
                        String.join(",", entry.types()),
                        String.join(" ", entry.tags()),
                        entry.reason()));
    }

    private static String describe(Position position, Settlement answer) {
        return "Position " + position + ": " + EventFormat.printable(answer.explanation())
                + answer.later().stream()
                        .map(later -> "\n  " + EventFormat.printable(describe(later)))
                        .collect(Collectors.joining());
    }

    private static String describe(Settlement.LaterEvents later) {
        long unnamed = later.count() - later.latest().size();
        return later.tag() + ": " + (unnamed > 0 ? "%,d earlier ones, ".formatted(unnamed) : "")
                + later.latest().stream()
                        .map(event -> event.type() + " at " + event.position())
                        .collect(Collectors.joining(", "));
    }

    private static ObjectNode toJson(DeclinedFollowUps.Entry entry) {
        ObjectNode json =
                at(entry.position()).put("due", entry.due().toString()).put("reason", entry.reason());
        entry.types().forEach(json.putArray("types")::add);
        entry.tags().forEach(json.putArray("tags")::add);
        return json;
    }

    private static ObjectNode toJson(Position position, Settlement answer) {
        ObjectNode json = at(position)
                .put("outcome", answer.outcome().name().toLowerCase(Locale.ROOT))
                .put("duplicate", answer.duplicate())
                .put("explanation", answer.explanation());
        var all = json.putArray("later");
        for (Settlement.LaterEvents later : answer.later()) {
            var latest = all.addObject()
                    .put("tag", later.tag())
                    .put("count", later.count())
                    .putArray("latest");
            later.latest().forEach(event -> latest.add(at(event.position()).put("type", event.type())));
        }
        return json;
    }

    private static ObjectNode at(Position position) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("position", position.value())
                .put("cursor", position.cursor());
    }
}
