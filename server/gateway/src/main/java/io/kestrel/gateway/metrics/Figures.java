package io.kestrel.gateway.metrics;

import io.kestrel.model.NodeStatus;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds figures in the details of a status, by paths such as {@code healing.scrubPasses}. */
record Figures(NodeStatus status) {
    /** Zero for what this kind of node does not have. */
    double number(String path) {
        return find(path) instanceof Number number ? number.doubleValue() : 0;
    }

    @Nullable
    Object find(String path) {
        Object found = status.details();
        for (String name : path.split("\\.", -1)) found = found instanceof Map<?, ?> map ? map.get(name) : null;
        return found;
    }
}
