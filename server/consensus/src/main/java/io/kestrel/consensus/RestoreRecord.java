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

    private final VoterContext context;
    private final DataFolder folder;
    private final RestoreMark mark;
    private final FoundingRestores founding;

    RestoreRecord(VoterContext context, DataFolder folder) {
        this.context = context;
        this.folder = folder;
        mark = new RestoreMark(context.options().directory());
        founding = new FoundingRestores(context.options().directory());
    }

    /** A node with a history answers with its founders' ids, and any other with its own. */
    void serve() {
        context.network()
                .serve(ConsensusServices.RESTORE_IDS, _ -> CompletableFuture.supplyAsync(this::answer, context.pool()));
    }

    /** Blocks. For a founder that pledges, when every other is running on its own restored folder. */
    void record(UUID history) {
        Stream<String> others = ask(context.options().voters().keySet(), null).stream();
        founding.save(history, Stream.concat(mark.id().stream(), others).toList());
    }

    /** Blocks. Whether one of these nodes says that this very folder was among those on which the history was founded. */
    boolean hasFounded(UUID history, Collection<String> nodes) {
        return mark.id().filter(id -> ask(nodes, history).contains(id)).isPresent();
    }

    private byte[] answer() {
        UUID history = folder.history();
        return new Encoder()
                .optionalUuid(history)
                .texts(history == null ? mark.id().stream().toList() : founding.of(history))
                .toBytes();
    }

    /** A node that is silent, or of an earlier release, names none. */
    private List<String> ask(Collection<String> nodes, @Nullable UUID history) {
        List<CompletableFuture<List<String>>> answers = nodes.stream()
                .filter(node -> !node.equals(context.id()))
                .flatMap(node -> Stream.ofNullable(context.addresses().of(node)))
                .map(address -> context.network()
                        .call(address, ConsensusServices.RESTORE_IDS, new byte[0], ASK_LIMIT)
                        .thenApply(Decoder::new)
                        .thenApply(in -> Objects.equals(in.optionalUuid(), history) ? in.texts() : List.<String>of())
                        .exceptionally(_ -> List.of()))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream()).toList();
    }
}
