package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Table;
import io.kestrel.model.TopReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        sortOptions = false,
        description = {
            "Show which tokens and tags are busiest now.",
            "Every node samples its clients' appends and reads for a second, whatever their answers are."
        },
        footer = """
        Examples:
          kestrel top
          kestrel top --watch --limit 20""")
public final class TopCommand implements Runnable {
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(
            names = {"-n", "--limit"},
            paramLabel = "N",
            description = "Show this many tokens and tags, up to 50. Default: 10.")
    int limit = 10;

    @Option(names = "--watch", description = "Show each further second too, until interrupted.")
    boolean watch;

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public void run() {
        if (limit < 1 || limit > TopReport.MOST_ROWS)
            throw CommandFailure.invalid("--limit must be from 1 to " + TopReport.MOST_ROWS + ", not " + limit + ".");
        String start = !watch ? "" : Ansi.AUTO.enabled() ? CLEAR_SCREEN : "\n";
        var json = new ObjectMapper();
        connection.read(client -> {
            do {
                TopReport report = limited(client.admin().top());
                output.result(() -> start + describe(report), () -> json.valueToTree(report.fields()));
            } while (watch && !output.isClosed());
        });
    }

    private TopReport limited(TopReport all) {
        return new TopReport(
                all.tokens().stream().limit(limit).toList(),
                all.tags().stream().limit(limit).toList(),
                all.nodes(),
                all.silent());
    }

    private static String describe(TopReport report) {
        String nodes = "Sampled on " + String.join(", ", report.nodes()) + "."
                + (report.silent().isEmpty() ? "" : " No answer from " + String.join(", ", report.silent()) + ".");
        if (report.tokens().isEmpty()) return "Nobody is appending or reading. " + nodes;
        var tokens = new Table("TOKEN", "APPENDS/S", "BYTES/S", "READS/S");
        for (TopReport.Token token : report.tokens()) {
            tokens.add(
                    token.name().isEmpty() ? "(none)" : token.name(),
                    figure(token.appendsPerSecond()),
                    figure(token.bytesPerSecond()),
                    figure(token.readsPerSecond()));
        }
        var tags = new Table("TAG", "EVENTS/S", "READS/S");
        for (TopReport.Tag tag : report.tags())
            tags.add(EventFormat.printable(tag.tag()), figure(tag.eventsPerSecond()), figure(tag.readsPerSecond()));
        return tokens + "\n\n" + (report.tags().isEmpty() ? "No tag stands out." : tags) + "\n\n" + nodes;
    }

    private static String figure(long perSecond) {
        return "%,d".formatted(perSecond);
    }
}
