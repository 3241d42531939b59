package io.kestrel.gateway.access;

import io.kestrel.model.NodeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every client needs the status, to find the nodes. But its details name tags, which belong to events of any type. */
public final class StatusFilter {
    /** At any depth. */
    private static final Set<String> FIELDS_WITH_TAGS = Set.of("hottestTags", "hotTags", "lastDeclined");

    private StatusFilter() {}

    public static NodeStatus shownTo(Permit permit, NodeStatus status) {
        if (permit.readsEverything()) return status;
        return new NodeStatus(
                status.node(),
                status.role(),
                status.ready(),
                status.leader(),
                status.head(),
                status.term(),
                status.history(),
                status.waitingFor(),
                status.members(),
                fieldsWithoutTags(status.details()),
                status.ancestors());
    }

    private static Map<String, Object> fieldsWithoutTags(Map<?, ?> fields) {
        Map<String, Object> kept = new LinkedHashMap<>();
        fields.forEach((name, value) -> {
            if (!FIELDS_WITH_TAGS.contains(name.toString())) kept.put(name.toString(), withoutTags(value));
        });
        return kept;
    }

    private static Object withoutTags(Object value) {
        if (value instanceof Map<?, ?> fields) return fieldsWithoutTags(fields);
        return value instanceof List<?> list
                ? list.stream().map(StatusFilter::withoutTags).toList()
                : value;
    }
}
