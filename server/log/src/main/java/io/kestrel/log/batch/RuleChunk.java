package io.kestrel.log.batch;

import io.kestrel.model.Rule;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encoded rules outside the heap. Its memory is freed once none of them is referred to. */
final class RuleChunk {
    private static final Cleaner CLEANER = Cleaner.create();

    /** One rule: where it lies, and the hash of its tag. */
    static final class Slot {
        /** A smaller rule is decoded quickly, and a reference to it would take more of the heap than its slot does. */
        private static final int LEAST_SHARED_BYTES = 256;

        private final RuleChunk chunk;
        private final int offset;
        private final int length;
        private final int tagHash;
        private volatile @Nullable WeakReference<Rule> decoded;

        private Slot(RuleChunk chunk, int offset, int length, int tagHash) {
            this.chunk = chunk;
            this.offset = offset;
            this.length = length;
            this.tagHash = tagHash;
        }

        RuleChunk chunk() {
            return chunk;
        }

        int length() {
            return length;
        }

        int tagHash() {
            return tagHash;
        }

        /** One append may ask for a rule once for each of half a million tags. */
        Rule sharedRule() {
            if (decoded instanceof WeakReference<Rule> known && known.get() instanceof Rule shared) return shared;
            Rule rule = rule();
            if (length >= LEAST_SHARED_BYTES) decoded = new WeakReference<>(rule);
            return rule;
        }

        Rule rule() {
            return ControlCodec.decodeRule(chunk.bytesOf(offset, length));
        }

        String name() {
            return ControlCodec.nameOfRule(chunk.bytesOf(offset, Math.min(length, ControlCodec.RULE_NAME_END)));
        }
    }

    private final MemorySegment memory;

    /** An automatic arena would count against the limit of direct memory, which the connections need. */
    private RuleChunk(long bytes) {
        Arena arena = Arena.ofShared();
        memory = arena.allocate(bytes);
        CLEANER.register(this, arena::close);
    }

    /** Puts them all into a new chunk. */
    static List<Slot> pack(List<Rule> rules) {
        List<byte[]> encoded = rules.stream().map(ControlCodec::encodeRule).toList();
        var chunk =
                new RuleChunk(encoded.stream().mapToLong(bytes -> bytes.length).sum());
        List<Slot> slots = new ArrayList<>(rules.size());
        int offset = 0;
        for (byte[] bytes : encoded) {
            MemorySegment.copy(bytes, 0, chunk.memory, ValueLayout.JAVA_BYTE, offset, bytes.length);
            slots.add(new Slot(
                    chunk, offset, bytes.length, rules.get(slots.size()).tag().hashCode()));
            offset += bytes.length;
        }
        return slots;
    }

    long sizeBytes() {
        return memory.byteSize();
    }

    private byte[] bytesOf(int offset, int length) {
        try {
            return memory.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
        } finally {
            Reference.reachabilityFence(this);
        }
    }
}
