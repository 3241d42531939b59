package io.kestrel.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tokens and tags that were busiest during one second, the busiest first. Calls count whatever their answers were.
 *
 * @param nodes those whose clients were counted
 * @param silent those that were asked, and did not answer
 */
public record TopReport(List<Token> tokens, List<Tag> tags, List<String> nodes, List<String> silent) {
    /** Of tokens, and of tags. */
    public static final int MOST_ROWS = 50;

    /** @param name empty on a node that asks for no token */
    public record Token(String name, long appendsPerSecond, long bytesPerSecond, long readsPerSecond) {
        Token plus(Token other) {
            return new Token(
                    name,
                    appendsPerSecond + other.appendsPerSecond,
                    bytesPerSecond + other.bytesPerSecond,
                    readsPerSecond + other.readsPerSecond);
        }
    }

    public record Tag(String tag, long eventsPerSecond, long readsPerSecond) {
        Tag plus(Tag other) {
            return new Tag(tag, eventsPerSecond + other.eventsPerSecond, readsPerSecond + other.readsPerSecond);
        }
    }

    /** Sorts the rows, and keeps the busiest. */
    public TopReport {
        tokens = tokens.stream()
                .sorted(Comparator.comparingLong((Token token) -> -token.appendsPerSecond() - token.readsPerSecond())
                        .thenComparing(Token::name))
                .limit(MOST_ROWS)
                .toList();
        tags = tags.stream()
                .sorted(Comparator.comparingLong((Tag tag) -> -tag.eventsPerSecond() - tag.readsPerSecond())
                        .thenComparing(Tag::tag))
                .limit(MOST_ROWS)
                .toList();
        nodes = nodes.stream().sorted().toList();
        silent = silent.stream().sorted().toList();
    }

    public static TopReport ofSilent(String node) {
        return new TopReport(List.of(), List.of(), List.of(), List.of(node));
    }

    /** Adds up the reports of different nodes. */
    public static TopReport sum(Collection<TopReport> reports) {
        Map<String, Token> tokens = new HashMap<>();
        Map<String, Tag> tags = new HashMap<>();
        for (TopReport report : reports) {
            report.tokens.forEach(token -> tokens.merge(token.name(), token, Token::plus));
            report.tags.forEach(tag -> tags.merge(tag.tag(), tag, Tag::plus));
        }
        return new TopReport(
                List.copyOf(tokens.values()),
                List.copyOf(tags.values()),
                reports.stream().flatMap(report -> report.nodes.stream()).toList(),
                reports.stream().flatMap(report -> report.silent.stream()).toList());
    }

    /** As it is shown in JSON. */
    public Map<String, Object> fields() {
        return Map.of(
                "tokens",
                tokens.stream()
                        .map(token -> Map.of(
                                "name",
                                token.name(),
                                "appendsPerSecond",
                                token.appendsPerSecond(),
                                "bytesPerSecond",
                                token.bytesPerSecond(),
                                "readsPerSecond",
                                token.readsPerSecond()))
                        .toList(),
                "tags",
                tags.stream()
                        .map(tag -> Map.of(
                                "tag",
                                tag.tag(),
                                "eventsPerSecond",
                                tag.eventsPerSecond(),
                                "readsPerSecond",
                                tag.readsPerSecond()))
                        .toList(),
                "nodes",
                nodes,
                "silent",
                silent);
    }
}
