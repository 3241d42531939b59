package io.kestrel.index;

import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.tags.Summaries;
import java.io.IOException;
import java.util.Arrays;

/** Has one name's summary so many times. */
@SuppressWarnings("ArrayRecordComponent")
record Miscounted(Summaries right, byte[] victim, int times) implements Summaries {
    @Override
    public boolean next() throws IOException {
        return right.next();
    }

    @Override
    public byte[] name() {
        return right.name();
    }

    @Override
    public int nameLength() {
        return right.nameLength();
    }

    @Override
    public void addTo(TypeCounts sum) {
        for (int n = Arrays.equals(name(), victim) ? times : 1; n > 0; n--) right.addTo(sum);
    }
}
