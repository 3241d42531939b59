package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.LostPositions;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the appends that name no history, in any protocol, to {@link LostPositions}. */
final class UnpinnedAppends {
    private static final String REMEDY =
            "Send the Kestrel-History that came with the position. Or, once no caller holds a position from before, start the nodes with --forget-history ";

    private final AdmissionControl admission;
    private final @Nullable UUID forgotten;

    /** @param forgotten by the operator's word, no caller holds a lost position of this history or of its ancestors */
    UnpinnedAppends(AdmissionControl admission, @Nullable UUID forgotten) {
        this.admission = admission;
        this.forgotten = forgotten;
    }

    /** @param commit throws only if the store has not seen the group */
    CompletableFuture<List<AppendResult>> append(
            FlatGroup group, Permit permit, Caller caller, Supplier<CompletableFuture<List<AppendResult>>> commit) {
        if (!(check(group, permit, caller) instanceof CompletableFuture<Void> passed)) return commit.get();
        return passed.thenApply(_ -> commit.get())
                .exceptionally(failure -> CompletableFuture.completedFuture(
                        Collections.nCopies(group.members(), ScopedStore.notApplied(failure))))
                .thenCompose(Function.identity());
    }

    /** Fails unless every clause stands, or its key will decide. Null if none is in doubt. */
    @Nullable
    CompletableFuture<Void> check(FlatGroup group, Permit permit, Caller caller) {
        List<Ancestor> ancestors = admission.store().ancestors();
        if (ancestors.isEmpty()) return null;
        List<Ancestor> remembered = ancestors.stream()
                .takeWhile(ancestor -> !ancestor.history().equals(forgotten))
                .toList();
        if (!(LostPositions.of(admission.store().history(), remembered).orElse(null) instanceof LostPositions lost))
            return null;
        List<Clause> clauses = new ArrayList<>();
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at)) {
                if (group.after(at) > lost.fork().value()) clauses.add(Decoded.clause(group, at));
            }
        }
        if (clauses.isEmpty()) return null;
        return admission
                .read(lost.passedOverBy(clauses), permit, caller)
                .thenAccept(passedOver -> lost.requireNone(
                        clauses, passedOver, REMEDY + ancestors.getFirst().history()))
                .exceptionallyCompose(failure -> Causes.unwrap(failure) instanceof InvalidRequestException invalid
                        ? requireUsedKey(group, caller, invalid)
                        : CompletableFuture.failedFuture(failure));
    }

    /** What a resend passes over may be its own events. If the first member's key is used, no member can newly commit. */
    private CompletableFuture<Void> requireUsedKey(FlatGroup group, Caller caller, InvalidRequestException otherwise) {
        return admission
                .store()
                .lookUp(group.text(group.key(0)), Consistency.FRESH, caller)
                .thenAccept(known -> {
                    if (known.committed() == null && known.declined() == null) throw otherwise;
                });
    }
}
