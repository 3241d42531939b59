package io.kestrel.model;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's place in the tree of read replicas, as its {@link NodeStatus#details()} give it.
 *
 * @param parent null for a voter, and for a read replica that is looking for one
 * @param depth 0 for a voter
 * @param children their gRPC addresses by id
 */
public record TreeStatus(@Nullable String parent, long depth, Map<String, String> children) {
    public static TreeStatus of(NodeStatus status) {
        Map<?, ?> tree = status.details().get("tree") instanceof Map<?, ?> map ? map : Map.of();
        Map<String, String> children = new LinkedHashMap<>();
        if (tree.get("children") instanceof Map<?, ?> named)
            named.forEach((id, address) -> children.put(String.valueOf(id), String.valueOf(address)));
        return new TreeStatus(
                tree.get("parent") instanceof String id ? id : null,
                tree.get("depth") instanceof Number depth ? depth.longValue() : 0,
                children);
    }
}
