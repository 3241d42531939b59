package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.util.List;
import java.util.Random;

/**
 * An append's names, hashed and laid out flat ahead of the serial step. That step would otherwise spend most of its time
 * waiting for each event, list and string to come over from the core that decoded it.
 */
final class Footprint {
    /** Stands in {@link #hashes} for a type, which begins an event. No name has this hash. */
    static final int TYPE = 0;

    private static final int CHARS_A_NAME = 64;

    /** Drawn anew in each process, so that no client can aim names at one slot. No verdict depends on it. */
    private static final long MULTIPLIER = new Random().nextLong() | 1;

    /** Each event's type and then its tags; last, the key. */
    final String[] names;

    /** One for each name, and then one for each item of the condition: of a tag that all its matches carry. */
    final int[] hashes;

    final int keyHash;

    /** False if some item names no tag, so that no hash stands for it. */
    final boolean watchesTagsOnly;

    /** In the names of {@link WindowSize}. */
    final int weight;

    Footprint(Append append, List<Clause> clauses) {
        int nameCount = 1;
        for (Event event : append.events()) nameCount += 1 + event.tags().size();
        int itemCount = 0;
        for (Clause clause : clauses) itemCount += clause.query().items().size();
        names = new String[nameCount];
        hashes = new int[nameCount + itemCount];

        int at = 0;
        for (Event event : append.events()) {
            names[at++] = event.type();
            for (String tag : event.tags()) {
                hashes[at] = hash(tag);
                names[at++] = tag;
            }
        }
        keyHash = hash(append.key());
        hashes[at] = keyHash;
        names[at++] = append.key();

        boolean tagsOnly = true;
        for (Clause clause : clauses) {
            tagsOnly &= !clause.query().items().isEmpty();
            for (Query.Item item : clause.query().items()) {
                if (item.tags().isEmpty()) tagsOnly = false;
                else hashes[at++] = hash(item.tags().getFirst());
            }
        }
        watchesTagsOnly = tagsOnly;

        int sum = 0;
        for (String name : names) sum += weightOf(name);
        weight = sum;
    }

    String key() {
        return names[names.length - 1];
    }

    static int weightOf(String name) {
        return 1 + name.length() / CHARS_A_NAME;
    }

    static int hash(String name) {
        long hash = MULTIPLIER;
        for (int i = 0; i < name.length(); i++) hash = (Long.rotateLeft(hash, 23) ^ name.charAt(i)) * MULTIPLIER;
        return (int) (hash >>> 32) | Integer.MIN_VALUE;
    }
}
