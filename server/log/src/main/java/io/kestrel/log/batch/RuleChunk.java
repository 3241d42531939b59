package io.kestrel.log.batch;

import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Encoded rules outside the heap. They are in memory, which is freed once none of them is referred to, or else in a {@link RuleSpill}. */
final class RuleChunk {
    private static final Cleaner CLEANER = Cleaner.create();

    /** For all chunks together. It holds the most rules that can be set now, for the index and for its audit. */
    private static final long MOST_BYTES_IN_MEMORY = 2L * Limits.ALL_RULES_BYTES;

    private static final AtomicLong BYTES_IN_MEMORY = new AtomicLong();

    private interface Place {
        byte[] read(int offset, int length);
    }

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
            return ControlCodec.nameOfRule(
                    chunk.bytesOf(offset, chunk.isSpilled ? length : Math.min(length, ControlCodec.RULE_NAME_END)));
        }
    }

    private final Place place;
    private final boolean isSpilled;
    private final long sizeBytes;

    private RuleChunk(List<byte[]> rules) {
        sizeBytes = rules.stream().mapToLong(bytes -> bytes.length).sum();
        RuleSpill spill = BYTES_IN_MEMORY.get() + sizeBytes > MOST_BYTES_IN_MEMORY ? RuleSpill.of(rules) : null;
        isSpilled = spill != null;
        place = spill != null ? spill::read : inMemory(rules, sizeBytes);
    }

    /** An automatic arena would count against the limit of direct memory, which the connections need. */
    private Place inMemory(List<byte[]> rules, long bytes) {
        Arena arena = Arena.ofShared();
        MemorySegment memory = arena.allocate(bytes);
        BYTES_IN_MEMORY.addAndGet(bytes);
        CLEANER.register(this, () -> {
            arena.close();
            BYTES_IN_MEMORY.addAndGet(-bytes);
        });
        rules.forEach(memory.asByteBuffer()::put);
        return (offset, length) -> memory.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
    }

    /** Puts them all into a new chunk. */
    static List<Slot> pack(List<Rule> rules) {
        List<byte[]> encoded = rules.stream().map(ControlCodec::encodeRule).toList();
        var chunk = new RuleChunk(encoded);
        List<Slot> slots = new ArrayList<>(rules.size());
        int offset = 0;
        for (byte[] bytes : encoded) {
            slots.add(new Slot(
                    chunk, offset, bytes.length, rules.get(slots.size()).tag().hashCode()));
            offset += bytes.length + (chunk.isSpilled ? RuleSpill.CHECKSUM_BYTES : 0);
        }
        return slots;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    private byte[] bytesOf(int offset, int length) {
        try {
            return place.read(offset, length);
        } finally {
            Reference.reachabilityFence(this);
        }
    }
}
