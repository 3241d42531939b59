package io.kestrel.node.poll;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.FindingsDigest;
import io.kestrel.sequencer.Waitlist;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One group's findings, while the other voters are asked about them. It belongs to the thread of {@link CrossCheck}. */
final class OpenQuestion {
    /** A larger group is not laid out on the thread of a connection. */
    private static final int MOST_QUICK_BYTES = 16 << 10;

    /** Until the others are asked too. Many round trips, and little beside a client's timeout. */
    private static final long QUICK_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long SLOW_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A voter does not learn that the caller has gone, so it gets this long, or as long again as the question has taken. */
    private static final long LEAST_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Where one voter stands. It has no stance until it is asked, nor after it was busy. */
    enum Stance {
        ASKED,
        AGREES,
        DIFFERS,
        UNCLEAR,
        UNABLE
    }

    final CompletableFuture<Boolean> mayBeJudged = new CompletableFuture<>();
    final Caller caller;
    final Waitlist waitlist;
    final long openedNanos;
    final Map<String, Stance> stances = HashMap.newHashMap(2);
    boolean isQuick;

    /** Whether the first voter's answer has left it open. */
    boolean isForAll;

    /** Of the largest call that it needs or has gone out in. Small questions travel in bundles. */
    int callBytes;

    private final ByteBuffer body;
    private final boolean isLone;
    private final long asOf;
    private final FindingsDigest digest;
    private final @Nullable RuleSet rules;
    private long resendNanos;

    OpenQuestion(Findings findings, Waitlist waitlist, Caller caller, long nowNanos) {
        this.openedNanos = nowNanos;
        this.resendNanos = nowNanos;
        this.waitlist = waitlist;
        this.body = BareBody.of(findings.group());
        this.isLone = findings.group().isLone();
        this.asOf = findings.asOf();
        this.digest = findings.digest();
        this.rules = findings.rules();
        this.caller = caller;
        this.isQuick = bytes() <= MOST_QUICK_BYTES;
        this.callBytes = bytes();
    }

    int bytes() {
        return body.remaining();
    }

    PollRequest.Part toPart(long nowNanos) {
        long nanosLeft =
                Math.min(caller.deadlineNanos() - nowNanos, Math.max(LEAST_ATTEMPT_NANOS, nowNanos - openedNanos));
        return new PollRequest.Part(caller.client(), nanosLeft, asOf, isLone, body.duplicate());
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - openedNanos > (isQuick ? QUICK_PATIENCE_NANOS : SLOW_PATIENCE_NANOS);
    }

    /** The pauses grow with its age, so that voters who are busy or gone are not sent it a hundred times a second. */
    boolean mayBeSentAgain(long nowNanos) {
        if (nowNanos - resendNanos < 0) return false;
        resendNanos = nowNanos + Math.min(nowNanos - openedNanos, LONGEST_PAUSE_NANOS);
        return true;
    }

    void hear(String voter, Opinion opinion, Function<ChainHash, @Nullable RuleSet> rulesAt) {
        switch (opinion) {
            case Opinion.Found(FindingsDigest other, ChainHash rulesAsOf) ->
                stances.put(
                        voter,
                        switch (digest.compareWith(other)) {
                            case SAME -> Stance.AGREES;
                            case DIFFERENT -> Stance.DIFFERS;
                            case UNCLEAR ->
                                lacksACause(other, rulesAt.apply(rulesAsOf)) ? Stance.DIFFERS : Stance.UNCLEAR;
                        });
            case Opinion.None.UNABLE -> stances.put(voter, Stance.UNABLE);
            case Opinion.None.BUSY, Opinion.None.NEEDS_TIME -> stances.remove(voter);
        }
        if (opinion == Opinion.None.NEEDS_TIME) isQuick = false;
        else isForAll = true;
    }

    /** Whether they differ on the rules, although no change of those lies between the two. */
    private boolean lacksACause(FindingsDigest other, @Nullable RuleSet atItsHead) {
        return other.latestKeys() == digest.latestKeys() && atItsHead != null && atItsHead.equals(rules);
    }

    Poll poll(List<PolledVoter> voters, long nowNanos) {
        int agree = 0;
        int differ = 0;
        int unclear = 0;
        int unable = 0;
        int silent = 0;
        for (PolledVoter voter : voters) {
            switch (stances.getOrDefault(voter.id(), Stance.ASKED)) {
                case AGREES -> agree++;
                case DIFFERS -> differ++;
                case UNCLEAR -> unclear++;
                case UNABLE -> unable++;
                case ASKED -> silent += voter.isSilent(nowNanos) ? 1 : 0;
            }
        }
        return new Poll(
                agree, differ, unclear, unable, silent, voters.size() - agree - differ - unclear - unable - silent);
    }
}
