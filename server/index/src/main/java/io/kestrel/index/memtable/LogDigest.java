package io.kestrel.index.memtable;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link ContentDigest} that an index of a log must have, computed without making one. */
public final class LogDigest {
    /** The rules may be larger than the heap. */
    private static final long MOST_SAVED_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 128, 64 << 20);

    private final TypeCodes codes = new TypeCodes();
    private final BatchNames names = new BatchNames(codes, true);

    private RuleSet rules = RuleSet.EMPTY;
    private long sum;

    /**
     * Some batches in a row, which any thread can sum. The types' codes and the rules depend on all that came before. So it takes the
     * index's word for the codes, and notes what {@link LogDigest#add(Part, Function)} needs to check those and to follow the rules.
     */
    public static final class Part {
        private final TypeCodes claimed;
        private final BatchNames names;
        private final BitSet met = new BitSet();
        private final List<Integer> codesAsFirstMet = new ArrayList<>();
        private final List<ChainHead> beforeRuleChanges = new ArrayList<>();
        private ChainHead end;
        private long sum;

        public Part(ChainHead after, TypeCodes claimed) {
            this.claimed = claimed;
            end = after;
            names = BatchNames.ofIndexed(claimed);
            names.showCodesTo(code -> {
                if (met.get(code)) return;
                met.set(code);
                codesAsFirstMet.add(code);
            });
        }

        public void add(Batch batch) {
            sum += names.digestOf(batch);
            batch.forEachControlRecord(record -> {
                if ((record instanceof ControlRecord.RuleAdded || record instanceof ControlRecord.RuleRemoved)
                        && (beforeRuleChanges.isEmpty()
                                || !beforeRuleChanges.getLast().equals(end))) beforeRuleChanges.add(end);
            });
            end = batch.head();
        }

        public ChainHead end() {
            return end;
        }
    }

    /** Takes the log's batches in order, from the first. */
    public void add(Batch batch) {
        sum += names.digestOf(batch);
        followRules(batch);
    }

    /**
     * The same for several at once. If {@code batchAfter} throws, the same part may be given again.
     *
     * @throws DamagedIndexException if the claimed codes are not those that the log gives
     */
    public void add(Part part, Function<ChainHead, Batch> batchAfter) {
        for (int code : part.codesAsFirstMet) {
            if (code == TypeCodes.UNCODED ? !codes.isFull() : assign(part.claimed.name(code)) != code)
                throw new DamagedIndexException("its codes of types are not those of the log");
        }
        for (ChainHead before : part.beforeRuleChanges) followRules(batchAfter.apply(before));
        sum += part.sum;
    }

    private int assign(byte[] type) {
        return codes.assign(type, 0, type.length, new Name(type).hash);
    }

    private void followRules(Batch batch) {
        batch.forEachControlRecord(record -> rules = record.applyTo(rules));
    }

    public long value() {
        return sum + ContentDigest.ofRules(rules);
    }

    /** All that it needs to go on. Null if the rules are too large for that. */
    public byte @Nullable [] encode() {
        var out = new Varints.Writer().add(sum).add(codes.assigned());
        for (int code = 1; code <= codes.assigned(); code++) out.addSized(codes.name(code));
        rules.visitAfter("", rule -> out.addSized(ControlCodec.encodeRule(rule)).size() <= MOST_SAVED_BYTES);
        return out.size() <= MOST_SAVED_BYTES ? out.take() : null;
    }

    public static LogDigest decode(byte[] encoded) {
        var in = new Varints.Reader(encoded);
        var digest = new LogDigest();
        digest.sum = in.next();
        for (long types = in.next(); types > 0; types--) digest.assign(in.nextSized());
        while (in.hasNext())
            digest.rules = new ControlRecord.RuleAdded(ControlCodec.decodeRule(in.nextSized())).applyTo(digest.rules);
        return digest;
    }
}
