package io.kestrel.consensus.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator is shown of swaps.
 *
 * @param silentNanos by voter, without those that answer
 * @param unfinished by spare, the voter that it is to replace
 * @param undeclaredDisks the former voters whose disks count as old
 * @param obstacle why those keep the leader from a swap of its own, or null
 */
public record SwapStatus(
        Map<String, Long> silentNanos,
        Map<String, String> unfinished,
        List<String> undeclaredDisks,
        @Nullable String obstacle) {
    public static final SwapStatus NONE = new SwapStatus(Map.of(), Map.of(), List.of(), null);
}
