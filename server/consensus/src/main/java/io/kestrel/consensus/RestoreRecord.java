package io.kestrel.consensus;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FoundingRestores;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a founder's disk that has gone back to its restored state from a new restore, which must not join: a cluster that is
 * restored node by node would undo that by itself. The two hold the same log, so only the restore's id can tell.
 */
final class RestoreRecord {
    private static final Duration ASK_LIMIT = Duration.ofSeconds(5);

    /** A node that joins waits for this, and asks again later in any case. */
    private static final Duration INHERIT_LIMIT = Duration.ofSeconds(1);

    private static final Duration FIRST_GAP = Duration.ofSeconds(1);

    /** In a cluster that was founded empty nobody ever has an answer. */
    private static final Duration LONGEST_GAP = Duration.ofMinutes(10);

    private final VoterContext context;
    private final DataFolder folder;
    private final RestoreMark mark;
    private final FoundingRestores founding;
    private volatile boolean known;
    private volatile long nextInquiryNanos = System.nanoTime();
    private long inquiryGapNanos = FIRST_GAP.toNanos();

    RestoreRecord(VoterContext context, DataFolder folder) {
        this.context = context;
        this.folder = folder;
        mark = new RestoreMark(context.options().directory());
        founding = new FoundingRestores(context.options().directory());
        founding.discardIfDamaged();
    }

    /** A node with a history answers with its founders' ids, and any other with its own. */
    void serve() {
        context.network()
                .serve(ConsensusServices.RESTORE_IDS, _ -> CompletableFuture.supplyAsync(this::answer, context.pool()));
    }

    /** Blocks. For a founder that pledges, when every other is running on its own restored folder. */
    void record(UUID history) {
        Stream<String> others = ask(context.options().voters().keySet(), null, ASK_LIMIT).stream();
        founding.save(history, Stream.concat(mark.id().stream(), others).toList());
    }

    /** Blocks. Whether one of these nodes says that this very folder was among those on which the history was founded. */
    boolean hasFounded(UUID history, Collection<String> nodes) {
        return mark.id()
                .filter(id -> ask(nodes, history, ASK_LIMIT).contains(id))
                .isPresent();
    }

    boolean isInquiryDue() {
        return !known && System.nanoTime() - nextInquiryNanos >= 0;
    }

    /** Blocks. A node with no record takes over that of the others, so that it outlasts the founders' disks. */
    synchronized void inherit(UUID history, Collection<String> nodes) {
        if (known) return;
        nextInquiryNanos = System.nanoTime() + inquiryGapNanos;
        inquiryGapNanos = Math.min(2 * inquiryGapNanos, LONGEST_GAP.toNanos());
        if (founding.of(history).isEmpty()) {
            List<String> ids =
                    ask(nodes, history, INHERIT_LIMIT).stream().distinct().toList();
            if (ids.isEmpty() || context.self().isStopped()) return;
            founding.save(history, ids);
        }
        known = true;
    }

    private byte[] answer() {
        UUID history = folder.history();
        return new Encoder()
                .optionalUuid(history)
                .texts(history == null ? mark.id().stream().toList() : founding.of(history))
                .toBytes();
    }

    /** A node that is silent, or of an earlier release, names none. */
    private List<String> ask(Collection<String> nodes, @Nullable UUID history, Duration limit) {
        List<CompletableFuture<List<String>>> answers = nodes.stream()
                .filter(node -> !node.equals(context.id()))
                .flatMap(node -> Stream.ofNullable(context.addressOf(node)))
                .map(address -> context.network()
                        .call(address, ConsensusServices.RESTORE_IDS, new byte[0], limit)
                        .thenApply(Decoder::new)
                        .thenApply(in -> Objects.equals(in.optionalUuid(), history) ? in.texts() : List.<String>of())
                        .exceptionally(_ -> List.of()))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream()).toList();
    }
}
