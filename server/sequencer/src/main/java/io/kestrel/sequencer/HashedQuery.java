package io.kestrel.sequencer;

import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.NameHash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A query whose distinct tags have been numbered and hashed, once for all the slices of the window. A thousand items may each
 * name the same long tags, and the serial step must not go through their characters again for each item and slice.
 */
final class HashedQuery {
    static final class Item {
        final List<String> types;
        /** By their numbers. */
        final int[] tags;

        private Item(List<String> types, int[] tags) {
            this.types = types;
            this.tags = tags;
        }
    }

    final boolean matchesEverything;
    final List<Item> items = new ArrayList<>(1);
    final List<String> tags = new ArrayList<>(2);
    final int[] hashes;

    HashedQuery(Query query) {
        matchesEverything = query.matchesEverything();
        Map<String, Integer> numbers = new HashMap<>();
        for (Query.Item item : query.items()) {
            int[] numbered = new int[item.tags().size()];
            for (int i = 0; i < numbered.length; i++) {
                numbered[i] = numbers.computeIfAbsent(item.tags().get(i), tag -> {
                    tags.add(tag);
                    return tags.size() - 1;
                });
            }
            items.add(new Item(item.types(), numbered));
        }
        hashes = new int[tags.size()];
        for (int i = 0; i < hashes.length; i++) hashes[i] = NameHash.of(tags.get(i));
    }
}
