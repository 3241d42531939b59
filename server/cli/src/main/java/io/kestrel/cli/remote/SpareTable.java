package io.kestrel.cli.remote;

import io.kestrel.cli.common.Table;
import io.kestrel.model.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The spares that a voter knows of, for {@code status} and {@code member list}. */
record SpareTable(List<?> spares) {
    static SpareTable of(ClusterProbe probe) {
        Map<String, Object> details =
                probe.bestInformed().map(NodeStatus::details).orElse(Map.of());
        return new SpareTable(
                details.get("spares") instanceof Map<?, ?> all && all.get("nodes") instanceof List<?> nodes
                        ? nodes
                        : List.of());
    }

    /** To follow another table. Empty if there is no spare. */
    String describe() {
        if (spares.isEmpty()) return "";
        var table = new Table("SPARE", "STATE", "PEER", "ZONE", "REPLACES");
        for (Object each : spares) {
            if (each instanceof Map<?, ?> spare)
                table.add(
                        cell(spare, "id"),
                        cell(spare, "state"),
                        cell(spare, "peer"),
                        cell(spare, "zone"),
                        cell(spare, "replaces"));
        }
        return "\n\n" + table;
    }

    private static String cell(Map<?, ?> spare, String name) {
        return EventFormat.printable(Objects.toString(spare.get(name), "-"));
    }
}
