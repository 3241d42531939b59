package io.kestrel.sequencer;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.PastDeadline;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Position;
import io.kestrel.model.Receipt;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one serial step of an append: it finishes the check that {@link Findings} began, and assigns positions.
 *
 * <p>Findings cover the log through their {@code asOf}. The window covers everything from there to the tip, accepted
 * events and closed keys that are not yet committed included. So each append is checked against exactly what will
 * precede it. If any of that is lost, every later verdict is void and this sequencer must be thrown away.
 *
 * <p>Counts only grow, so a Conflict is final by itself. A balance can fall, so a Declined is made final by closing its key.
 * But a receipt that has ended never holds again, and the next delivery needs the key.
 */
public final class Sequencer {
    private final Window window;
    private final RuleActivity activity;
    private RuleSet rules;
    private long timestampMillis;
    private @Nullable AcceptedEvents observer;
    private @Nullable Reason againstPick;

    /** Continues a log that is committed as far as {@code log} reaches, with nothing in flight. */
    public Sequencer(History log, RuleSet rules, WindowSize size, RuleActivity activity) {
        this(new Window(log.head(), log.closedKeys(), size, ~0), rules, activity);
    }

    Sequencer(Window window, RuleSet rules, RuleActivity activity) {
        this.window = window;
        this.rules = rules;
        this.activity = activity;
    }

    /** The last position assigned. */
    public long tip() {
        return window.tip();
    }

    /** How many keys the log has closed by the tip. */
    public long closedKeys() {
        return window.closedAtTip();
    }

    /** In force at the tip. */
    public RuleSet rules() {
        return rules;
    }

    /** The caller records the change in the log, before anything that is admitted afterwards can commit. */
    public void changeRules(RuleSet changed) {
        rules = changed;
    }

    /** Says which timestamp the next appends will have. Only those with a deadline need it. */
    public void stampWith(long millis) {
        timestampMillis = millis;
    }

    /** It is shown every event that is accepted from now on. */
    public void showEventsTo(AcceptedEvents only) {
        observer = only;
    }

    /** Says why the next append, which has a pick, can have no tags. Unless it {@link #needsNoChoice}, none is admitted otherwise. */
    public void declinePickFor(Reason reason) {
        againstPick = reason;
    }

    /** Whether a pick's key or condition decides its answer. The findings must be such as it {@link #canAdmit}. */
    public boolean needsNoChoice(Findings findings) {
        return isRepeat(findings) || brokenClause(findings, 0) != null;
    }

    /** False while the index is too far behind. Appends then wait, because the window may forget nothing. */
    public boolean hasRoom() {
        return window.hasRoom();
    }

    public void onIndexed(long position, long closedKeys) {
        window.forgetThrough(position, closedKeys);
    }

    /** @param position must also be committed just as this sequencer has it, since those who wait take it for the log */
    public void onIndexed(long position, long closedKeys, Waitlist waiting) {
        window.forgetThrough(position, closedKeys, waiting::beforeForgetting);
    }

    /** False if the findings must first be advanced: they end before the window begins, or lack a balance that a new rule or a rival calls for. */
    public boolean canAdmit(Findings findings) {
        return window.meets(findings.asOf(), findings.closedKeys())
                && findings.cover(rules)
                && findings.canBeJudged(window);
    }

    /** Whether the first member's key has been used up, by the tip. The findings must be such as it {@link #canAdmit}. */
    public boolean isRepeat(Findings findings) {
        return findings.isRepeat() || recentAnswer(findings, 0) != null;
    }

    /** Loads most of what judging them will read into the processor's cache. The caller must use the result. */
    public long touch(Findings findings) {
        return findings.touch() + window.touch(findings.group(), findings.asOf());
    }

    public Verdict admit(Findings findings) {
        return admit(findings, ReceiptJudge.NONE);
    }

    public Verdict admit(Findings findings, ReceiptJudge receipts) {
        window.requireIntact();
        check(canAdmit(findings), "the findings would leave something unchecked");
        check(
                findings.asOf() <= window.tip(),
                "findings end at %d, beyond the tip at %d",
                findings.asOf(),
                window.tip());
        check(
                findings.furthestAfter() <= findings.asOf() || findings.isRepeat(),
                "a clause starts beyond the findings");

        FlatGroup group = findings.group();
        AppendResult[] answers = new AppendResult[group.members()];
        int accepted = 0;
        boolean closesKey = false;
        long restsOn = 0;
        for (int member = 0; member < answers.length; member++) {
            Receipt receipt = group.receipt(member);
            Reason stale = receipt == null || receipts.holds(receipt)
                    ? null
                    : new AppendResult.StaleReceipt(receipt.consumer());
            if (findings.earlier(member) instanceof AppendResult indexed) {
                answers[member] = indexed;
            } else if (recentAnswer(findings, member) instanceof AppendResult recent) {
                answers[member] = recent;
                restsOn = Math.max(
                        restsOn, recent instanceof Committed done ? done.last().value() : Verdict.EVERYTHING);
            } else if (accepted < member) {
                answers[member] = new Conflict(new FailedMember(accepted));
            } else if (stale == null && brokenClause(findings, member) instanceof BrokenClause broken) {
                answers[member] = new Conflict(broken);
                restsOn = Math.max(restsOn, broken.position().value());
            } else if ((stale != null ? stale : reasonToDecline(findings, member)) instanceof Reason reason) {
                var declined = new Declined(reason, Position.of(window.tip()), false);
                answers[member] = declined;
                closesKey = stale == null && !group.neverSent(member);
                if (closesKey) window.close(group.text(group.key(member)), declined.asDuplicate());
                restsOn = Verdict.EVERYTHING;
            } else {
                // Record the tags now, before the batch commits. The next buyer of this seat may be in the same
                // batch, where the index cannot see this sale.
                answers[member] = window.add(group, member);
                if (observer != null) observer.onAccepted(group, member);
                if (receipt != null) receipts.acknowledge(receipt);
                restsOn = window.tip();
                accepted++;
            }
        }
        return new Verdict(List.of(answers), accepted, closesKey, restsOn > findings.asOf() ? restsOn : 0);
    }

    private @Nullable AppendResult recentAnswer(Findings findings, int member) {
        return window.lookUp(findings.group(), findings.group().key(member), findings.asOf(), findings.closedKeys());
    }

    private @Nullable BrokenClause brokenClause(Findings findings, int member) {
        BrokenClause shared = member == 0 ? firstBroken(findings.shared(), 0) : null;
        return shared != null ? shared : firstBroken(findings.own(member), findings.shared().length);
    }

    private @Nullable BrokenClause firstBroken(Tally[] tallies, int firstNumber) {
        for (int i = 0; i < tallies.length; i++) {
            long position = tallies[i].brokenAt(window);
            if (position != 0) return new BrokenClause(firstNumber + i, Position.of(position));
        }
        return null;
    }

    private @Nullable Reason reasonToDecline(Findings findings, int member) {
        if (findings.group().isAbandon(member)) return new Abandoned();
        long notAfterMillis = findings.group().notAfter(member);
        if (timestampMillis > notAfterMillis)
            return new PastDeadline(Instant.ofEpochMilli(notAfterMillis), Instant.ofEpochMilli(timestampMillis));
        if (findings.group().pick() != null) return takeReasonAgainstPick();
        return findings.balances(member).reasonToDecline(window, activity);
    }

    private Reason takeReasonAgainstPick() {
        Reason reason = Objects.requireNonNull(againstPick, "a pick would have committed with no tags");
        againstPick = null;
        return reason;
    }
}
