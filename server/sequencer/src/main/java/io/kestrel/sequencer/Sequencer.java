package io.kestrel.sequencer;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.Clause;
import io.kestrel.model.Position;
import io.kestrel.sequencer.Findings.Tally;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one serial step of an append: it finishes the check that {@link Findings} began, and assigns positions.
 *
 * <p>Findings cover the log through their {@code asOf}. The window covers everything from there to the tip, accepted
 * events that are not yet committed included. So each condition is checked against exactly the events that will
 * precede its append. If one of those is lost, every later verdict is void and this sequencer must be thrown away.
 */
public final class Sequencer {
    private final Window window;

    /** Continues a log whose committed events end at {@code head}, with nothing in flight. */
    public Sequencer(long head, WindowSize size) {
        this(head, size, ~0);
    }

    Sequencer(long head, WindowSize size, int hashMask) {
        this.window = new Window(head, size, hashMask);
    }

    /** The answers to a group that is doomed or a repeat. Any replica can give them, from its committed prefix alone. */
    public static List<AppendResult> turnAway(Findings findings) {
        check(findings.isDoomed() || findings.isRepeat(), "only the leader may accept an append");
        return new Sequencer(findings.asOf(), WindowSize.SMALLEST)
                .admit(findings)
                .answers();
    }

    /** The last position assigned. */
    public long tip() {
        return window.tip();
    }

    /** Findings must reach this far to be admitted, or they would leave events unchecked. */
    public long windowStart() {
        return window.start();
    }

    /** False while the index is too far behind. Appends then wait, because the window may forget nothing. */
    public boolean hasRoom() {
        return window.hasRoom();
    }

    public void onIndexed(long position) {
        window.forgetThrough(position);
    }

    public Verdict admit(Findings findings) {
        check(
                findings.asOf() >= window.start(),
                "findings end at %d, before the window at %d",
                findings.asOf(),
                window.start());
        check(
                findings.asOf() <= window.tip(),
                "findings end at %d, beyond the tip at %d",
                findings.asOf(),
                window.tip());
        check(
                findings.furthestAfter() <= findings.asOf() || findings.isRepeat(),
                "a clause starts beyond the findings");

        Footprint[] members = findings.footprints();
        AppendResult[] answers = new AppendResult[members.length];
        int accepted = 0;
        long restsOn = 0;
        for (int member = 0; member < answers.length; member++) {
            Committed earlier = earlier(findings, member);
            BrokenClause broken = earlier == null && accepted == member ? brokenClause(findings, member) : null;
            if (earlier != null) {
                answers[member] = earlier;
                restsOn = Math.max(restsOn, earlier.last().value());
            } else if (accepted < member) {
                answers[member] = new Conflict(new FailedMember(accepted));
            } else if (broken != null) {
                answers[member] = new Conflict(broken);
                restsOn = Math.max(restsOn, broken.position().value());
            } else {
                // Record the tags now, before the batch commits. The next buyer of this seat may be in the same
                // batch, where the index cannot see this sale.
                answers[member] = window.add(members[member]);
                restsOn = window.tip();
                accepted++;
            }
        }
        return new Verdict(List.of(answers), accepted, restsOn > findings.asOf() ? restsOn : 0);
    }

    private @Nullable Committed earlier(Findings findings, int member) {
        Committed indexed = findings.earlier(member);
        return indexed != null ? indexed : window.lookUp(findings.footprints()[member], findings.asOf());
    }

    private @Nullable BrokenClause brokenClause(Findings findings, int member) {
        if (!findings.hasBrokenClause() && !window.mayRival(findings.footprints()[member], findings.asOf()))
            return null;
        BrokenClause shared = member == 0 ? firstBroken(findings.shared(), 0, findings.asOf()) : null;
        return shared != null ? shared : firstBroken(findings.own(member), findings.shared().length, findings.asOf());
    }

    private @Nullable BrokenClause firstBroken(Tally[] tallies, int firstNumber, long asOf) {
        for (int i = 0; i < tallies.length; i++) {
            Tally tally = tallies[i];
            Clause clause = tally.clause;
            long position = tally.brokenAt != 0
                    ? tally.brokenAt
                    : window.exceeds(
                            clause.query(), Math.max(asOf, clause.after().value()), clause.tolerate() - tally.matches);
            if (position != 0) return new BrokenClause(firstNumber + i, Position.of(position));
        }
        return null;
    }
}
