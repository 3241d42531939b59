package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.read.SharedBalances.Question;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.FairPool;
import io.kestrel.protocol.BalanceWire;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about the balances under a prefix. Their pages queue with the searches of other streams, which have a few threads
 * between them, and those who ask the same question together {@linkplain SharedBalances share} the work.
 */
public final class BalanceReads {
    /** Each page reads through the names of the memtables, so it should not be small. */
    private static final int TAGS_A_PAGE = Math.clamp(Runtime.getRuntime().maxMemory() >> 16, 500, 16_384);

    /** With a tag or two more, a message stays under the 2 MiB of other streams'. */
    private static final int PAGE_BYTES = HeapLimits.PAGE_BYTES / 2;

    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Duration LONGEST_WALK = Duration.ofMinutes(10);
    private static final Executor SOON = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

    private final Reads reads;
    private final Readiness readiness;
    private final IndexedLog indexed;
    private final FairPool pool;
    private final SharedBalances shared =
            new SharedBalances(Math.min(Runtime.getRuntime().maxMemory() / 128, 64 << 20), System::nanoTime);

    BalanceReads(Reads reads, Readiness readiness, IndexedLog indexed, FairPool pool) {
        this.reads = reads;
        this.readiness = readiness;
        this.indexed = indexed;
        this.pool = pool;
    }

    public CompletableFuture<BalanceScan> open(
            BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency, Caller caller) {
        if (resume == null) return begin(query, consistency, caller);
        return reads.reach(consistency, caller)
                .thenApply(_ -> new Scan(question(query, resume.rule()), resume.head(), caller.client()));
    }

    private CompletableFuture<BalanceScan> begin(BalanceQuery query, Consistency consistency, Caller caller) {
        return reads.reach(consistency, caller).thenCompose(least -> join(query, least.head(), consistency, caller));
    }

    private record Look(@Nullable Rule rule, long head) {}

    private CompletableFuture<BalanceScan> join(BalanceQuery query, long leastHead, Consistency wanted, Caller caller) {
        Function<IndexView, Look> look = view -> new Look(view.end().rules().named(query.rule()), view.head());
        return reads.inPool(Consistency.ANY, caller, look).thenCompose(now -> {
            if (!(now.rule() instanceof Rule rule)) {
                // This node may not have a new rule yet.
                if (!wanted.equals(Consistency.FRESH)) return begin(query, Consistency.FRESH, caller);
                throw InvalidRequestException.malformed("rule", "there is no rule named " + query.rule());
            }
            Question question = question(query, rule);
            OptionalLong head = shared.headFor(question, leastHead, now.head(), caller.nanosLeft());
            return head.isPresent()
                    ? CompletableFuture.completedFuture(
                            new Scan(question, Position.of(head.getAsLong()), caller.client()))
                    : CompletableFuture.runAsync(() -> {}, SOON)
                            .thenCompose(_ -> join(query, leastHead, wanted, caller));
        });
    }

    private static Question question(BalanceQuery query, Rule rule) {
        return new Question(rule, query.under(rule));
    }

    private final class Scan implements BalanceScan {
        private final Question question;
        private final Position head;
        private final long client;

        Scan(Question question, Position head, long client) {
            this.question = question;
            this.head = head;
            this.client = client;
        }

        @Override
        public Position head() {
            return head;
        }

        @Override
        public Rule rule() {
            return question.rule();
        }

        @Override
        public Pages open(MemoryAccount.Share forSharing) {
            shared.enter(forSharing);
            return new Pages() {
                @Override
                public CompletableFuture<Page> after(String tag) {
                    return pageAfter(tag);
                }

                @Override
                public void close() {
                    shared.leave();
                }
            };
        }

        private CompletableFuture<Page> pageAfter(String tag) {
            if (!readiness.isReady()) return CompletableFuture.failedFuture(readiness.refusal());
            var key = new SharedBalances.PageKey(question, head.value(), tag, indexed.generation());
            return shared.page(
                    key,
                    () -> pool.submitStretch(() -> withoutLongWalk(tag))
                            .thenCompose(page -> page.map(CompletableFuture::completedFuture)
                                    .orElseGet(
                                            () -> pool.submit(Caller.within(client, LONGEST_WALK), () -> read(tag)))));
        }

        /** Only a type that has no code takes a walk. */
        private Optional<Page> withoutLongWalk(String afterTag) {
            Runnable giveUp = () -> {
                throw new OutOfTimeException();
            };
            try {
                return Optional.of(TimeLimit.until(System.nanoTime() + 4 * PAGE_NANOS, giveUp, () -> read(afterTag)));
            } catch (OutOfTimeException _) {
                return Optional.empty();
            }
        }

        private Page read(String afterTag) {
            var page = new BalanceWire.PageWriter();
            var time = new PageTime();
            String searchedTo = readiness
                    .require()
                    .balances(
                            question.rule(),
                            question.query(),
                            head.value(),
                            afterTag,
                            TAGS_A_PAGE,
                            page::add,
                            () -> page.bytes() < PAGE_BYTES && time.isLeft());
            return new Page(page.finish(head.value(), searchedTo == null), page.rows(), searchedTo);
        }
    }

    /** It begins at the first tag, or a slow listing would leave no time to use it. */
    private static final class PageTime {
        private OptionalLong endNanos = OptionalLong.empty();

        boolean isLeft() {
            if (endNanos.isEmpty()) endNanos = OptionalLong.of(System.nanoTime() + PAGE_NANOS);
            return System.nanoTime() - endNanos.getAsLong() < 0;
        }
    }
}
