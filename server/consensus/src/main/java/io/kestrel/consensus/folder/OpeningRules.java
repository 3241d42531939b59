package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.RuleBatches;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Rule;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules with which a promoted cluster is to begin. Its founders' logs end apart until {@code init}, so the changes can only be
 * worked out then. Each founder stores them with its pledge, and adds them to its log before there can be a leader.
 */
public final class OpeningRules {
    static final String WANTED = "promoted-rules";
    static final String PLEDGED = "pledged-rules";

    private static final int FORMAT_VERSION = 1;

    private final Path folder;

    public OpeningRules(Path folder) {
        this.folder = folder;
    }

    /** @param rules if null, the log's own stay in force */
    public void want(@Nullable List<Rule> rules) {
        if (rules == null) file(WANTED).write(new byte[0]);
        else file(WANTED).write(rules.isEmpty() ? aBatchWithNoRule() : toBytes(rules));
    }

    private static byte[] aBatchWithNoRule() {
        return encode(
                new Encoder(),
                RuleBatches.seal(ChainHead.EMPTY, RestoreMark.TERM, List.of(new ControlRecord.RuleRemoved("all"))));
    }

    public static byte[] toBytes(List<Rule> rules) {
        return encode(
                new Encoder(),
                RuleBatches.seal(ChainHead.EMPTY, RestoreMark.TERM, RuleBatches.changes(List.of(), rules)));
    }

    public static List<Rule> rulesIn(Decoder in) {
        List<Rule> rules = new ArrayList<>();
        for (Batch batch : batchesIn(in)) {
            batch.forEachControlRecord(record -> {
                if (record instanceof ControlRecord.RuleAdded(Rule rule)) rules.add(rule);
            });
        }
        return rules;
    }

    /** The batches that would put the wanted rules in force after that entry. */
    public List<Batch> batchesAfter(Fingerprint last, Supplier<List<Rule>> inForce) {
        List<Rule> wanted;
        try {
            wanted = read(WANTED)
                    .filter(Decoder::hasMore)
                    .map(OpeningRules::rulesIn)
                    .orElse(null);
        } catch (DamagedFileException | MalformedException _) {
            throw InvalidRequestException.malformed(
                    "cluster",
                    folder.resolve(WANTED)
                            + " is damaged. Stop that node, and run 'kestrel promote' on its folder again.");
        }
        if (wanted == null) return List.of();
        return RuleBatches.seal(last.chain(), last.term(), RuleBatches.changes(inForce.get(), wanted));
    }

    public void pledge(UUID history, List<Batch> batches) {
        file(PLEDGED).write(encode(new Encoder().uuid(history), batches));
    }

    /** Those that were pledged to that history, and that the log does not have yet. */
    public List<LogEntry> lackedBy(SegmentLog log, UUID history) {
        List<Batch> pledged = read(PLEDGED)
                .filter(in -> in.uuid().equals(history))
                .map(OpeningRules::batchesIn)
                .orElse(List.of());
        List<LogEntry> entries = new ArrayList<>();
        long last = log.lastIndex();
        for (Batch batch : pledged) {
            if (!entries.isEmpty() || log.head().accepts(batch))
                entries.add(
                        new LogEntry(last + entries.size() + 1, log.termAt(last), LogEntry.Kind.BATCH, batch.bytes()));
        }
        return entries;
    }

    private static byte[] encode(Encoder out, List<Batch> batches) {
        batches.forEach(batch -> out.bytes(batch.bytes()));
        return out.toBytes();
    }

    private CheckedFile file(String name) {
        return new CheckedFile(folder.resolve(name), FORMAT_VERSION);
    }

    private Optional<Decoder> read(String name) {
        return file(name).read().map(Decoder::new);
    }

    private static List<Batch> batchesIn(Decoder in) {
        List<Batch> batches = new ArrayList<>();
        while (in.hasMore()) batches.add(Batch.parse(in.bytes()));
        return batches;
    }
}
