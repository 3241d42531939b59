package io.kestrel.model;

import java.util.List;

/**
 * What a node found when it read all of its data.
 *
 * @param hash the hash chain at {@code head}
 * @param agreed whether a majority of the voters has that very chain
 * @param repaired what was wrong and has been put right
 * @param problems what is still wrong
 */
public record Verification(
        String node,
        Position head,
        String hash,
        boolean agreed,
        long bytesRead,
        List<String> repaired,
        List<String> problems) {
    public Verification {
        repaired = List.copyOf(repaired);
        problems = List.copyOf(problems);
    }

    public boolean isSound() {
        return agreed && problems.isEmpty();
    }
}
