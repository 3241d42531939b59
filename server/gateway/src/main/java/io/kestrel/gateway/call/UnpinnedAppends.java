package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.LostPositions;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the appends that name no history, in any protocol, to {@link LostPositions}. */
final class UnpinnedAppends {
    private static final String REMEDY =
            "Send the Kestrel-History that came with the position. Or, once no caller holds a position from before, start the nodes with --forget-history ";

    /** @param lost null if no caller can hold a lost position */
    private record Known(
            @Nullable UUID history,
            @Nullable LostPositions lost,
            @Nullable UUID parent) {}

    private final AdmissionControl admission;
    private final @Nullable UUID forgotten;
    private volatile Known known = new Known(null, null, null);

    /** @param forgotten by the operator's word, no caller holds a lost position of this history or of its ancestors */
    UnpinnedAppends(AdmissionControl admission, @Nullable UUID forgotten) {
        this.admission = admission;
        this.forgotten = forgotten;
    }

    /** @param commit throws only if the store has not seen the group */
    CompletableFuture<List<AppendResult>> append(
            FlatGroup group, Permit permit, Caller caller, Supplier<CompletableFuture<List<AppendResult>>> commit) {
        Known now = current();
        if (!(now.lost() instanceof LostPositions lost)) return commit.get();
        List<Clause> clauses = new ArrayList<>();
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at)) {
                if (group.after(at) > lost.fork().value()) clauses.add(Decoded.clause(group, at));
            }
        }
        if (clauses.isEmpty()) return commit.get();
        return admission
                .read(lost.passedOverBy(clauses), permit, caller)
                .thenApply(passedOver -> {
                    lost.requireNone(clauses, passedOver, REMEDY + now.parent());
                    return commit.get();
                })
                .exceptionally(failure -> CompletableFuture.completedFuture(
                        Collections.nCopies(group.members(), ScopedStore.notApplied(failure))))
                .thenCompose(Function.identity());
    }

    /** A history's ancestors never change, and the status is too costly to ask for each append. */
    private Known current() {
        UUID history = admission.store().history();
        Known last = known;
        if (Objects.equals(history, last.history())) return last;
        NodeStatus status = admission.store().status();
        if (!Objects.equals(history, status.history()))
            throw new UnavailableException("this node has just entered another history", Duration.ZERO);
        var remembered = status.ancestors().stream()
                .takeWhile(ancestor -> !ancestor.history().equals(forgotten))
                .toList();
        var now = new Known(
                history,
                LostPositions.of(history, remembered).orElse(null),
                remembered.isEmpty() ? null : remembered.getFirst().history());
        known = now;
        return now;
    }
}
