package io.kestrel.index.query;

import io.kestrel.index.api.KeyState;
import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.keys.KeyFilter;
import io.kestrel.index.memtable.Layers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds an idempotency key: in the memtables, and then in the files unless the filter rules it out. Until then it allocates nothing. */
final class KeySearch {
    private static final int SCRATCH_BYTES = 512;
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

    private KeySearch() {}

    static @Nullable KeyState find(
            byte[] utf8, int offset, int length, Layers layers, KeyFilter filter, IndexFiles files) {
        byte[] name = length < SCRATCH_BYTES ? SCRATCH.get() : new byte[length + 1];
        int spelled = KeyNames.spell(utf8, offset, length, name, 0);
        long hash = Hashing.of(name, 0, spelled);
        for (int i = layers.memtables().size() - 1; i >= 0; i--) {
            if (layers.memtables().get(i).lookUp(name, spelled, hash) instanceof KeyState state) return state;
        }
        return filter.mayHold(name, spelled) ? files.lookUp(new Name(Arrays.copyOf(name, spelled))) : null;
    }
}
