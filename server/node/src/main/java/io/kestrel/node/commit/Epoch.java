package io.kestrel.node.commit;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.RuleSet;
import io.kestrel.node.consumer.Dealer;
import io.kestrel.node.consumer.PageRow;
import io.kestrel.node.delay.DelayClock;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.followup.FollowUpStep;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.sequencer.RuleActivity;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.Waitlist;
import io.kestrel.sequencer.WindowSize;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One unbroken chain of batches from one leader. It ends with the term, or when a batch is dropped, since every later
 * verdict assumed that batch. Only the commit loop's thread touches the sequencer and the tip.
 */
final class Epoch {
    /** Several seconds of a busy log. The leader resolves the appends of a front that is further behind. */
    private static final int HEADS_KEPT = 4096;

    /** What the log is at one of this epoch's heads. */
    record Head(long position, long closedKeys, RuleSet rules) {}

    final long term;
    final InFlight inFlight;
    final Waitlist waitlist;
    final DelayClock delays;
    final FollowUpStep followUps;

    /** Where its last batch ends. It may lack the hash, which the {@link Proposer} computes. */
    ChainHead tip;

    /** The same with the hash, once that batch is sealed. */
    CompletableFuture<ChainHead> sealedTip;

    /** The sequencer's, as of its last round. For any thread. */
    volatile @Nullable RuleSet rules;

    private final Map<ChainHash, Head> heads = new ConcurrentHashMap<>();
    private final Queue<ChainHash> oldestFirst = new ArrayDeque<>();
    private RuleSet rulesOfHeads = RuleSet.EMPTY;

    private @Nullable Sequencer sequencer;
    private volatile boolean ended;
    private volatile @Nullable Dealer dealer;

    Epoch(long term, ChainHead applied, Answers answers, DelayHost delayHost, LongSupplier nanos) {
        this.term = term;
        this.waitlist = new Waitlist(nanos);
        this.inFlight = new InFlight(applied, answers);
        this.tip = applied;
        this.sealedTip = CompletableFuture.completedFuture(applied);
        this.delays = new DelayClock(delayHost, applied, PageRow::mayBeIn);
        this.followUps = new FollowUpStep(applied, delays, waitlist, () -> rules);
    }

    /** No later than when a batch that is not the next of its own is applied, and before a confirmation can cover that batch. */
    synchronized void end() {
        ended = true;
        waitlist.close();
        if (dealer instanceof Dealer running) running.end();
    }

    /** Null until a call about consumers has come. */
    @Nullable
    Dealer dealer() {
        return dealer;
    }

    /** Null if it ended before it had one. */
    synchronized @Nullable Dealer dealer(Supplier<Dealer> ifNone) {
        if (dealer == null && !ended) dealer = ifNone.get();
        return dealer;
    }

    /** Whether a batch is wanted although no append waits. */
    boolean hasWork() {
        return followUps.hasWork(tip)
                || delays.wantsToLog()
                || (dealer instanceof Dealer running && running.hasChanges());
    }

    boolean hasEnded() {
        return ended;
    }

    /** Null until the index has reached the place where this epoch begins: only it knows the rules that are in force there. */
    @Nullable
    Sequencer sequencer(IndexView view, WindowSize window, RuleActivity activity) {
        if (sequencer == null && view.end().chain().equals(tip)) {
            sequencer = new Sequencer(new IndexHistory(view), view.end().rules(), window, activity);
            remember(tip.hash(), headOf(sequencer));
        }
        return sequencer;
    }

    /**
     * The sequencer has judged all that is in this batch, and nothing more. Returns what seals the batch. Those must be run in order,
     * and one at a time.
     */
    Supplier<Batch> moveTo(BatchWriter.Unsealed batch, Sequencer atItsEnd) {
        tip = batch.end();
        check(
                tip.position() == atItsEnd.tip(),
                "wrote through %d but sequenced through %d",
                tip.position(),
                atItsEnd.tip());
        Head head = headOf(atItsEnd);
        CompletableFuture<ChainHead> previous = sealedTip;
        var own = new CompletableFuture<ChainHead>();
        sealedTip = own;
        return () -> {
            Batch sealed = batch.seal(Objects.requireNonNull(previous.getNow(null)), term);
            remember(sealed.hash(), head);
            own.complete(sealed.head());
            return sealed;
        };
    }

    private static Head headOf(Sequencer sequencer) {
        return new Head(sequencer.tip(), sequencer.closedKeys(), sequencer.rules());
    }

    private void remember(ChainHash hash, Head head) {
        // Heads under earlier rules are forgotten, since each set of rules may be large.
        int kept = head.rules.equals(rulesOfHeads) ? HEADS_KEPT : 0;
        while (oldestFirst.size() > kept) heads.remove(oldestFirst.remove());
        rulesOfHeads = head.rules;
        oldestFirst.add(hash);
        heads.put(hash, head);
    }

    /** Null unless a log that ends in this hash is certainly a prefix of the one that this epoch continues. For any thread. */
    @Nullable
    Head headAt(ChainHash hash) {
        return heads.get(hash);
    }
}
