package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.DryRun;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends and looks keys up for a token that is limited to some types, or kept from some keys. Keys are global, so only the store's answer shows whose key
 * one is. No method blocks.
 */
record ScopedStore(AdmissionControl admission, Permit permit, Caller caller) {
    /** Not Refused, since its key may be closed. */
    private static final AppendResult NO_ANSWER_NOW =
            new AppendResult.Unknown("this node cannot give the answer now; send the append again with the same key");

    /** As {@link AdmissionControl#append}. It throws only before the store has the group. */
    CompletableFuture<List<AppendResult>> append(FlatGroup group) {
        ScopeCheck.require(permit, group);
        Supplier<CompletableFuture<List<AppendResult>>> passOn =
                () -> group.isAbandon(0) ? abandon(group) : commit(group);
        CompletableFuture<Void> checked = requireKeysOf(group);
        if (!permit.readsEverything() && group.hasReceipts())
            checked = checked.thenCompose(_ -> requireConsumersOf(group));
        return checked.handle((_, failure) -> failure == null
                        ? passOn.get()
                        : CompletableFuture.completedFuture(Collections.nCopies(group.members(), notApplied(failure))))
                .thenCompose(Function.identity());
    }

    CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency) {
        CompletableFuture<KeyLookup> lookup = admission.store().lookUp(key, consistency, caller);
        return permit.readsEverything() ? lookup : lookup.thenCompose(this::shown);
    }

    CompletableFuture<DryRun> dryRun(FlatGroup append, boolean receiptHolds) {
        ScopeCheck.requireQueries(permit, append);
        CompletableFuture<DryRun> run = admission.store().dryRun(append, receiptHolds, caller);
        // A reader asks how the append would fare for whoever may send it.
        if (permit.token().grants(Grant.APPEND) && permit.token().isAnothersKey(append.text(append.key(0))))
            run = run.thenApply(found -> {
                requireUsed(found.key());
                return found;
            });
        return permit.readsEverything()
                ? run
                : run.thenCompose(found -> shown(found.key())
                        .thenApply(key -> new DryRun(key, found.timestamp(), found.rules(), found.answer())));
    }

    private CompletableFuture<KeyLookup> shown(KeyLookup found) {
        if (found.committed() instanceof Committed committed)
            return requireTypes(committed.first(), committed.last(), this::readsOrAppends)
                    .thenApply(_ -> found);
        Declined closed = found.declined();
        return CompletableFuture.completedFuture(
                new KeyLookup(found.head(), null, closed == null ? null : closed.withoutBalance()));
    }

    /**
     * Fails unless the token reads all that the consumer delivers. One that does not exist passes, and the store then says so.
     *
     * @param consistency for letting it pass. A refusal always rests on a fresh look.
     */
    CompletableFuture<Void> requireConsumer(String name, Consistency consistency) {
        return admission
                .store()
                .consumers()
                .definition(name, consistency, caller)
                .thenCompose(found -> {
                    if (found.isPresent()
                            && permit.scope().reads().confines(found.get().query())) return done();
                    if (!consistency.equals(Consistency.FRESH)) return requireConsumer(name, Consistency.FRESH);
                    if (found.isPresent()) throw foreignConsumer();
                    return done();
                });
    }

    InvalidRequestException foreignConsumer() {
        return permit.forbid("consumer", "could deliver a type that this token does not read");
    }

    /** Another's key passes once it has been used, since nothing can then change it. So a resend is answered, whatever its token. */
    private CompletableFuture<Void> requireKeysOf(FlatGroup group) {
        CompletableFuture<Void> checked = done();
        for (int member = 0; member < group.members() && permit.token().mayMeetOthersKeys(); member++) {
            String key = group.text(group.key(member));
            if (!permit.token().isAnothersKey(key)) continue;
            checked = checked.thenCompose(_ -> admission.store().lookUp(key, Consistency.FRESH, caller))
                    .thenAccept(this::requireUsed);
        }
        return checked;
    }

    private void requireUsed(KeyLookup anothersKey) {
        if (anothersKey.committed() == null && anothersKey.declined() == null)
            throw permit.forbid(
                    "key",
                    "is reserved for other tokens; use a UUID, or give this token --own-keys that include it, as in 'mail-*'");
    }

    private CompletableFuture<Void> requireConsumersOf(FlatGroup group) {
        Set<String> consumers = new HashSet<>();
        CompletableFuture<Void> checked = done();
        for (int member = 0; member < group.members(); member++) {
            if (group.receipt(member) instanceof Receipt receipt && consumers.add(receipt.consumer()))
                checked = checked.thenCompose(_ -> requireConsumer(receipt.consumer(), Consistency.ANY));
        }
        return checked;
    }

    /** Abandoning a key that has committed changes nothing, so it is enough to withhold the answer. */
    private CompletableFuture<List<AppendResult>> abandon(FlatGroup group) {
        return commit(group)
                .thenCompose(answers -> answers.getFirst() instanceof Committed committed
                        ? requireTypes(
                                        committed.first(),
                                        committed.last(),
                                        permit.scope().appends()::contains)
                                .handle((_, failure) -> failure == null ? answers : List.of(notApplied(failure)))
                        : CompletableFuture.completedFuture(answers));
    }

    private CompletableFuture<List<AppendResult>> commit(FlatGroup group) {
        CompletableFuture<List<AppendResult>> outcome = admission.append(group, caller);
        if (permit.readsEverything()) return outcome;
        return outcome.thenCompose(answers -> {
            if (answers.size() == 1 && answers.getFirst() instanceof Committed) return outcome;
            List<AppendResult> shown = new ArrayList<>(answers.size());
            for (AppendResult answer : answers) shown.add(withoutSecrets(answer, group, shown.size()));
            return withOwnBalances(shown, group).thenCompose(_ -> withoutForeignBalances(shown));
        });
    }

    /** Changes the list in place, one read after another. */
    private CompletableFuture<Void> withOwnBalances(List<AppendResult> answers, FlatGroup group) {
        CompletableFuture<Void> changed = done();
        for (int each = 0; each < answers.size(); each++) {
            int member = each;
            if (answers.get(member) instanceof Declined closed
                    && closed.duplicate()
                    && closed.reason() instanceof AppendResult.BrokenLimit broken
                    && limitLike(broken, group, member) instanceof Limit own)
                changed = changed.thenCompose(_ -> OwnBalance.in(closed, broken, own, admission.store(), caller))
                        .exceptionally(_ -> NO_ANSWER_NOW)
                        .thenAccept(shown -> answers.set(member, shown));
        }
        return changed;
    }

    private CompletableFuture<List<AppendResult>> withoutForeignBalances(List<AppendResult> answers) {
        Set<String> rules = new HashSet<>();
        for (AppendResult answer : answers) {
            if (ruleOfTheBalanceIn(answer) instanceof String rule) rules.add(rule);
        }
        if (rules.isEmpty()) return CompletableFuture.completedFuture(answers);
        return rulesInScope(rules, Consistency.ANY)
                .handle((visible, failure) -> answers.stream()
                        .map(answer -> {
                            if (!(ruleOfTheBalanceIn(answer) instanceof String rule)) return answer;
                            if (failure != null) return NO_ANSWER_NOW;
                            return visible.contains(rule) ? answer : ((Declined) answer).withoutBalance();
                        })
                        .toList());
    }

    private static @Nullable String ruleOfTheBalanceIn(AppendResult answer) {
        return answer instanceof Declined declined
                        && declined.reason() instanceof AppendResult.BrokenRule broken
                        && !broken.tag().equals(Declined.HIDDEN_TAG)
                ? broken.rule()
                : null;
    }

    /** This node may not have a new rule yet, so only a fresh look leaves one out. */
    private CompletableFuture<Set<String>> rulesInScope(Set<String> names, Consistency consistency) {
        Predicate<Rule> isInScope = rule -> rule.taken().stream().allMatch(this::readsOrAppends)
                && rule.returned().stream().allMatch(this::readsOrAppends);
        return admission
                .store()
                .rulesThat(isInScope, names, consistency, caller)
                .thenCompose(found -> found.equals(names) || consistency.equals(Consistency.FRESH)
                        ? CompletableFuture.completedFuture(found)
                        : rulesInScope(names, Consistency.FRESH));
    }

    /** An append with another's key must not serve as a look-up of it. */
    private static AppendResult withoutSecrets(AppendResult answer, FlatGroup group, int member) {
        if (answer instanceof Invalid invalid && invalid.kind() == Invalid.Kind.KEY_REUSED)
            return new Invalid(
                    invalid.kind(),
                    invalid.field(),
                    "has already committed other events or another follow-up, and this request appended nothing."
                            + " If it is a retry, look the key up: sending it with another key would append twice.");
        return answer instanceof Declined closed && closed.duplicate() && !couldCause(closed, group, member)
                ? closed.withoutBalance()
                : answer;
    }

    /** The log does not keep a declined append's types. But a resend names the balance that stood in its way. */
    private static boolean couldCause(Declined closed, FlatGroup group, int member) {
        if (closed.reason() instanceof AppendResult.BrokenLimit broken) return limitLike(broken, group, member) != null;
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            if (Decoded.item(group, event).tags().contains(closed.tag())) return true;
        }
        return false;
    }

    /** The member's limit with that tag and bound. Of several, the one with that number. */
    private static @Nullable Limit limitLike(AppendResult.BrokenLimit broken, FlatGroup group, int member) {
        Limit found = null;
        int number = 0;
        for (int limit = group.firstLimit(member); limit < group.endOfLimits(member); limit = group.end(limit)) {
            if (group.atMost(limit) == broken.atMost() && (found == null || number == broken.limit())) {
                Limit decoded = Decoded.limit(group, limit);
                if (decoded.tag().equals(broken.tag())) found = decoded;
            }
            number++;
        }
        return found;
    }

    /** Reads those events, a page at a time. */
    private CompletableFuture<Void> requireTypes(Position first, Position last, Predicate<String> isAllowed) {
        Selection range = Selection.events(Query.ALL).startingAt(first).before(Position.of(last.value() + 1));
        return admission
                .store()
                .read(new Read(List.of(range), Consistency.atLeast(last)), caller)
                .thenCompose(page -> {
                    List<StoredEvent> events = page.first().events();
                    if (!events.stream()
                            .allMatch(stored -> isAllowed.test(stored.event().type())))
                        throw permit.forbid("key", "belongs to events outside this token's scope");
                    Position reached = events.getLast().position();
                    return reached.equals(last)
                            ? done()
                            : requireTypes(Position.of(reached.value() + 1), last, isAllowed);
                });
    }

    private boolean readsOrAppends(String type) {
        return permit.scope().reads().contains(type)
                || (permit.token().grants(Grant.APPEND)
                        && permit.scope().appends().contains(type));
    }

    static AppendResult notApplied(Throwable failure) {
        RuntimeException reason = AdmissionControl.explain(failure);
        return reason instanceof InvalidRequestException invalid
                ? invalid.answer()
                : ((UnavailableException) reason).asRefusal();
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.allOf();
    }
}
