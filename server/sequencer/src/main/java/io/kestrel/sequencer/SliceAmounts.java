package io.kestrel.sequencer;

import static io.kestrel.sequencer.NameChains.withParity;
import static io.kestrel.sequencer.NameChains.withoutParity;

import io.kestrel.model.Int128;
import io.kestrel.model.PrefixSums;
import java.util.List;

/** The amounts of a {@link Slice}, by tag and then by type. */
final class SliceAmounts {
    private final class Entry<T> implements NameMap.Named {
        private final int nameEntry;
        final T value;

        Entry(int nameEntry, T value) {
            this.nameEntry = withParity(nameEntry);
            this.value = value;
        }

        @Override
        public String name() {
            return chains.name(withoutParity(nameEntry));
        }
    }

    private final NameChains chains;
    private final NameMap<Entry<NameMap<Entry<PrefixSums>>>> byTag = new NameMap<>();

    SliceAmounts(NameChains chains) {
        this.chains = chains;
    }

    /** Returns whether it is the first of that tag and type, which are entries of the chains. */
    boolean add(int tagEntry, int typeEntry, long position, long amount) {
        var ofTag = byTag.get(chains.name(tagEntry));
        if (ofTag == null) ofTag = byTag.add(new Entry<>(tagEntry, new NameMap<>()));
        var ofType = ofTag.value.get(chains.name(typeEntry));
        boolean isFirst = ofType == null;
        if (ofType == null) ofType = ofTag.value.add(new Entry<>(typeEntry, new PrefixSums()));
        ofType.value.add(position, amount);
        return isFirst;
    }

    /** See {@link EventCounts#sum}. */
    Int128 sum(String tag, List<String> types, long after, long through) {
        var ofTag = byTag.get(tag);
        Int128 sum = Int128.ZERO;
        if (ofTag == null) return sum;
        if (types.isEmpty())
            return ofTag.value
                    .values()
                    .map(ofType -> ofType.value.sum(after, through))
                    .reduce(sum, Int128::plus);
        for (String type : types) {
            var ofType = ofTag.value.get(type);
            if (ofType != null) sum = sum.plus(ofType.value.sum(after, through));
        }
        return sum;
    }
}
