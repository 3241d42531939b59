package io.kestrel.node.commit;

import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.PickedPart;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Picked;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Verdict;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.FlatPick;
import io.kestrel.sequencer.pick.Choice;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One try at a pick: the ordinary append that a choice makes of it, on its way through the leader's front and a second index. The
 * request itself waits meanwhile, still unjudged. It gets the attempt's verdict, or is refused if the attempt is.
 */
final class PickAttempt {
    /** A larger one is laid out in the fair pool. */
    private static final int MOST_QUICK_NAMES = 256;

    private static final List<AppendResult> LOST = List.of(new Refused("a rival was first", Duration.ZERO));

    final PendingAppend request;
    final String key;
    final Choice choice;

    private final FlatPick pick;
    private List<String> picked = List.of();
    private long chargedBytes;
    private volatile boolean isLost;

    PickAttempt(PendingAppend request, String key, Choice choice) {
        this.request = request;
        this.key = key;
        this.choice = choice;
        this.pick = Objects.requireNonNull(request.group.pick());
    }

    /**
     * The append that the request becomes with these tags.
     *
     * @throws UnavailableException if its client, or this node, has no room for that
     */
    static FlatGroup expand(FlatGroup request, List<String> picked, Charge charge) {
        FlatPick pick = Objects.requireNonNull(request.pick());
        if (!HeapLimits.hasRoomFor(request.length() + pick.addedBytes(picked))) throw HeapLimits.tooSmall();
        long bytes = bytesOfExpanded(request, pick, picked);
        if (!charge.tryGrow(bytes)) throw HeapLimits.refusalOf(charge, bytes, Unavailable.overloaded());
        return pick.expand(request, picked);
    }

    private static long bytesOfExpanded(FlatGroup request, FlatPick pick, List<String> picked) {
        return RequestSize.of(request)
                + Charge.ofRequest(pick.addedBytes(picked), pick.addedNames())
                + RequestSize.EVENT_BYTES * pick.addedEvents();
    }

    /**
     * @param front takes the ordinary append, on another thread
     * @param onEnd runs when that is over, on any thread
     */
    void start(Workers workers, Consumer<PendingAppend> front, Runnable onEnd) {
        Runnable send = () -> send(workers, front, onEnd);
        if (request.isSmall() && pick.addedNames() <= MOST_QUICK_NAMES) {
            workers.checks().execute(send);
        } else if (request.leaveBundle()) {
            var _ = workers.resolves()
                    .submit(request.caller, () -> {
                        send.run();
                        return true;
                    })
                    .exceptionally(failure -> refuse(workers.failures().explain(failure), onEnd));
        } else {
            onEnd.run();
        }
    }

    private void send(Workers workers, Consumer<PendingAppend> front, Runnable onEnd) {
        if (!request.leaveBundle() || request.isAnswered()) {
            onEnd.run();
            return;
        }
        Caller asker = request.caller;
        picked = choice.tags();
        FlatGroup ordinary;
        try {
            ordinary = expand(request.group, picked, asker.charge());
        } catch (UnavailableException noRoom) {
            refuse(noRoom, onEnd);
            return;
        }
        chargedBytes = bytesOfExpanded(request.group, pick, picked);

        // The request has passed the gate of its client's order already.
        var caller = new Caller(asker.client(), asker.deadlineNanos(), asker.charge(), asker.writer());
        var append = new PendingAppend(ordinary, this, caller, workers.env().nanoTime());
        var _ = append.answer.thenAccept(answers -> {
            if (isLost) return;
            refuse(
                    answers.getFirst() instanceof Refused refused
                            ? new UnavailableException(refused.reason(), refused.retryAfter())
                            : Unavailable.leaderChanged(),
                    onEnd);
        });
        var _ = request.answer.thenAccept(append::complete);
        front.accept(append);
    }

    /** It changes nothing for a request that has its answer. */
    private boolean refuse(UnavailableException why, Runnable onEnd) {
        request.giveUp(why);
        onEnd.run();
        return false;
    }

    /** Ends the ordinary append unjudged, so that the request can have another attempt. */
    void lose(PendingAppend append) {
        isLost = true;
        append.complete(LOST);
        Charge charge = request.caller.charge();
        charge.resize(Math.max(0, charge.bytes() - chargedBytes));
    }

    /** For the append that was added to the batch last. */
    void addPartTo(BatchWriter draft) {
        byte[] part = PickedPart.encode(new Picked(pick.pools(), picked));
        draft.addPart(AppendPart.PICKED, part, 0, part.length);
    }

    /** The ordinary append's verdict, as the request's. */
    Verdict forRequest(Verdict verdict) {
        if (verdict.accepted() == 0) return verdict;
        Committed committed = ((Committed) verdict.answers().getFirst()).withPicked(picked);
        return new Verdict(List.of(committed), 1, false, verdict.restsOn());
    }
}
