package io.kestrel.lab.check;

import java.util.Collections;
import java.util.List;

/**
 * An append's pick, from pools whose rows and rule never change, and no other rule covers. Each picked tag gets one event.
 *
 * @param rows of all its pools
 * @param picked what each of its Committed answers named
 */
public record Picking(List<List<String>> rows, int count, CapRule rule, List<List<String>> picked) {
    boolean hasOneOutcome() {
        return picked.stream().distinct().count() <= 1;
    }

    /** Whether it has got as many neighbours in one row as it asked for. */
    boolean hasGotARun() {
        return picked.stream()
                .allMatch(tags -> tags.size() == count
                        && rows.stream().anyMatch(row -> Collections.indexOfSubList(row, tags) >= 0));
    }

    boolean fitsAt(FinalLog log, long position) {
        for (List<String> row : rows) {
            int free = 0;
            for (String tag : row) {
                free = rule.on(tag).balanceAt(log, position) < rule.atMost() ? free + 1 : 0;
                if (free == count) return true;
            }
        }
        return false;
    }
}
