package io.kestrel.lab.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.lab.bench.measure.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** The outcome of one run. If its audit failed, it shows the violations and no figures. */
public final class Report {
    /** JSON has no infinity, and this compares as one in every reader. */
    private static final double JSON_INFINITY = 1e308;

    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    /** A plot of figures against something other than time. */
    public record Curves(String title, Map<String, List<Timeline.Point>> lines) {}

    private final String scenario;
    private final long seed;
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final Map<String, Table> tables = new LinkedHashMap<>();
    private final List<Target> targets = new ArrayList<>();
    private final List<Curves> curves = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final List<String> summary = new ArrayList<>();
    private final List<LostNode> lost = new CopyOnWriteArrayList<>();
    private boolean audited;

    public Report(String scenario, long seed) {
        this.scenario = scenario;
        this.seed = seed;
    }

    /** {@code value} is a number, a text, or a map or list of them. {@code name} becomes a JSON field. */
    public Report figure(String name, Object value) {
        figures.put(name, value);
        return this;
    }

    /** {@code name} becomes a JSON field, with a member for each row. */
    public Report table(String name, String title, Map<String, Map<String, Double>> rows) {
        tables.put(name, new Table(title, rows));
        return this;
    }

    List<Table> tables() {
        return auditPassed() ? List.copyOf(tables.values()) : List.of();
    }

    public Report target(Target target) {
        targets.add(target);
        return this;
    }

    public Report curves(Curves plot) {
        curves.add(plot);
        return this;
    }

    List<Curves> curves() {
        return auditPassed() ? List.copyOf(curves) : List.of();
    }

    public Report note(String note) {
        notes.add(note);
        return this;
    }

    /** One of a few lines that end the text, for whoever sees only the end of a run's output. */
    public Report summary(String line) {
        summary.add(line);
        return this;
    }

    /** Adds the result of an audit. A run may have several, and has no figures without one. */
    public Report audited(List<String> found) {
        audited = true;
        violations.addAll(found);
        return this;
    }

    /** From any thread. One that ended by itself fails the run. */
    public void lost(LostNode node) {
        lost.add(node);
    }

    public List<LostNode> lostNodes() {
        return List.copyOf(lost);
    }

    public List<LostNode> lostUnasked() {
        return lost.stream().filter(node -> !node.asked()).toList();
    }

    public boolean auditPassed() {
        return audited && violations.isEmpty() && lostUnasked().isEmpty();
    }

    public String scenario() {
        return scenario;
    }

    public long seed() {
        return seed;
    }

    public Map<String, Object> figures() {
        return auditPassed() ? Collections.unmodifiableMap(figures) : Map.of();
    }

    public List<Target> targets() {
        return auditPassed() ? List.copyOf(targets) : List.of();
    }

    public List<String> notes() {
        return List.copyOf(notes);
    }

    public List<String> violations() {
        return audited ? List.copyOf(violations) : List.of("the run was not audited");
    }

    public String toText() {
        var text = new StringBuilder();
        for (LostNode node : lostUnasked()) text.append("%nLOST: %s%n".formatted(node.describe()));
        text.append("%n%s, seed %s: audit %s%n".formatted(scenario, seed, auditPassed() ? "ok" : "FAILED"));
        for (String violation : violations()) text.append("  %s%n".formatted(violation));
        figures().forEach((name, value) -> text.append("  %-26s %s%n".formatted(name, Numbers.describe(value))));
        for (LostNode node : lost) text.append("  %s%n".formatted(node.headline()));
        for (Table table : tables()) text.append(System.lineSeparator()).append(table.toText());
        if (!targets().isEmpty()) text.append("%nTargets%n".formatted());
        for (Target target : targets()) {
            text.append("  %-12s %s: %s, wanted %s%n"
                    .formatted(target.verdict(), target.name(), Numbers.format(target.measured()), target.wanted()));
        }
        for (String note : notes) text.append("%nNote: %s".formatted(note));
        if (auditPassed() && !summary.isEmpty()) {
            long missed = targets.stream().filter(Target::missed).count();
            text.append("%n%s%s, seed %s: audit ok, %s of %s targets missed%n"
                    .formatted(notes.isEmpty() ? "" : System.lineSeparator(), scenario, seed, missed, targets.size()));
            for (String line : summary) text.append("  %s%n".formatted(line));
        }
        return text.toString().stripTrailing();
    }

    public JsonNode toJson() {
        ObjectNode json = JSON.objectNode();
        if (!lostUnasked().isEmpty())
            json.set(
                    "lostUnasked",
                    json(lostUnasked().stream().map(LostNode::node).toList()));
        json.put("scenario", scenario).put("seed", seed);
        if (!lost.isEmpty()) json.set("lostNodes", new ObjectMapper().valueToTree(lost));
        if (!auditPassed()) return json.put("audit", "failed").set("violations", json(violations()));
        json.put("audit", "ok");
        figures.forEach((name, value) -> json.set(name, json(value)));
        tables.forEach((name, table) -> json.set(name, json(table.rows())));
        json.set(
                "missed",
                json(targets.stream().filter(Target::missed).map(Target::name).toList()));
        json.set("notes", json(notes));
        return json;
    }

    private static JsonNode json(Object value) {
        return switch (value) {
            case Double number when number.isNaN() -> JSON.nullNode();
            case Double number when number.isInfinite() -> JSON.numberNode(JSON_INFINITY);
            case Double number -> JSON.numberNode(Math.round(number * 1000) / 1000.0);
            case Number number -> JSON.numberNode(number.longValue());
            case Map<?, ?> map -> {
                ObjectNode object = JSON.objectNode();
                map.forEach((name, member) -> object.set(name.toString(), json(member)));
                yield object;
            }
            case List<?> list -> {
                ArrayNode array = JSON.arrayNode();
                list.forEach(member -> array.add(json(member)));
                yield array;
            }
            default -> JSON.textNode(value.toString());
        };
    }
}
