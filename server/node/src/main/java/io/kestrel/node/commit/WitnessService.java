package io.kestrel.node.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.index.api.IndexView;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.WitnessWire;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.flat.FlatGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells another voter's front what this node's index finds for its appends, as of that front's head. It compares nothing. */
final class WitnessService implements PeerNetwork.Handler {
    private static final long LONGEST_WAIT_NANOS = ColdLookUps.LONGEST_WAIT.toNanos();
    private static final byte[] NOTHING = {};

    private final String self;
    private final LocalState state;
    private final BooleanSupplier isIndexSound;
    private final MemoryAccount.Share questions;
    private final Workers workers;

    WitnessService(String self, LocalState state, BooleanSupplier isIndexSound, MemoryAccount memory, Workers workers) {
        this.self = self;
        this.state = state;
        this.isIndexSound = isIndexSound;
        this.questions = memory.newGroup(false).newShare();
        this.workers = workers;
    }

    @Override
    public CompletableFuture<byte[]> handle(byte[] bytes) {
        if (!isIndexSound.getAsBoolean()
                || !(questions.tryCharge(Charge.ofRequest(bytes.length, bytes.length / 16)) instanceof Charge charge))
            return CompletableFuture.completedFuture(NOTHING);

        long untilNanos = workers.env().nanoTime() + LONGEST_WAIT_NANOS;
        return CompletableFuture.supplyAsync(() -> parse(bytes), workers.checks())
                .thenCompose(question -> {
                    var reached =
                            state.indexed().reach(question.getPosition(), question.getTimestampMillis(), untilNanos);
                    Function<IndexView, CompletableFuture<byte[]>> answer =
                            view -> testify(question, view, charge, untilNanos);
                    return reached.isDone()
                            ? reached.thenCompose(answer)
                            : reached.thenComposeAsync(answer, workers.checks());
                })
                .handle((testimony, failure) -> {
                    charge.release();
                    return failure == null ? testimony : NOTHING;
                });
    }

    private CompletableFuture<byte[]> testify(
            WitnessWire.Question question, IndexView view, Charge charge, long untilNanos) {
        // The front has stopped waiting.
        if (workers.env().nanoTime() - untilNanos >= 0) return CompletableFuture.completedFuture(NOTHING);

        var index = new BundleLookUp(
                state,
                workers,
                view,
                question.getPosition(),
                view.end().closedKeys(),
                view.end().rules());
        List<FlatGroup> groups = new ArrayList<>();
        for (int i = 0, at = 0; i < question.getLengthsCount(); at += question.getLengths(i++)) {
            int length = question.getLengths(i);
            if (length > PendingAppend.MOST_SMALL_BYTES) throw new IllegalArgumentException("too large for a bundle");
            byte[] body = question.getBodies().substring(at, at + length).toByteArray();
            groups.add(FlatGroup.read(body, 0, length, question.getIsLone(i)));
        }

        BundleLookUp.expect(view, groups, group -> group);
        List<CompletableFuture<@Nullable Findings>> found = new ArrayList<>(groups.size());
        for (int i = 0; i < groups.size(); i++)
            found.add(index.find(
                    groups.get(i), new Caller(question.getClients(i), untilNanos + LONGEST_WAIT_NANOS, charge)));
        return CompletableFuture.allOf(found.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> testimonyOf(found));
    }

    private byte[] testimonyOf(List<CompletableFuture<@Nullable Findings>> found) {
        List<@Nullable Note> notes = new ArrayList<>(found.size());
        for (var one : found) notes.add(one.getNow(null) instanceof Findings findings ? Note.of(self, findings) : null);
        List<WitnessWire.Testimony> own = Note.toWire(notes);
        return own.isEmpty() ? NOTHING : own.getFirst().toByteArray();
    }

    /** Its bodies stay in the array. */
    private static WitnessWire.Question parse(byte[] bytes) {
        try {
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            in.enableAliasing(true);
            return WitnessWire.Question.parseFrom(in);
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
