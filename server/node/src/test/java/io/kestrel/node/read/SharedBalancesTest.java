package io.kestrel.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Rule;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.BalanceScan.Page;
import io.kestrel.node.read.SharedBalances.PageKey;
import io.kestrel.node.read.SharedBalances.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedBalancesTest {
    private static final long AN_HOUR = TimeUnit.HOURS.toNanos(1);
    private static final Question MAP = question("seat:gig/");

    private final MemoryAccount memory = new MemoryAccount(1 << 30, 0);
    private final AtomicLong nanos = new AtomicLong();
    private final SharedBalances shared = new SharedBalances(1 << 20, nanos::get);
    private final List<CompletableFuture<Page>> reads = new ArrayList<>();

    @BeforeEach
    void beginToRead() {
        shared.enter(memory.newGroup(false).newShare());
    }

    @Test
    void keptPagesAreChargedAndGoWithTheLastReader() {
        shared.enter(memory.newGroup(false).newShare());
        assertThat(page(MAP, 10, "", 0)).isNotDone();
        reads.getLast().complete(new Page(new byte[600 << 10], 1, "a"));
        shared.leave();
        assertThat(memory.usedBytes()).isGreaterThan(600 << 10);

        assertThat(page(MAP, 10, "a", 0)).isNotDone();
        shared.leave();
        reads.getLast().complete(new Page(new byte[1], 1, null));
        assertThat(memory.usedBytes()).isZero();

        shared.enter(new MemoryAccount(1 << 20, 0).newGroup(false).newShare());
        assertThat(page(MAP, 10, "", 0)).isNotDone();
        reads.getLast().complete(new Page(new byte[600 << 10], 1, "a"));
        assertThat(page(MAP, 10, "", 0)).as("the account had no room for it").isNotDone();
    }

    @Test
    void aCrowdOnABusyLogCostsTwoListings() {
        assertThat(shared.headFor(MAP, 10, 10, AN_HOUR)).hasValue(10);
        CompletableFuture<Page> first = page(MAP, 10, "", 0);
        for (long head = 11; head < 410; head++)
            assertThat(shared.headFor(MAP, head, head, AN_HOUR)).isEmpty();
        assertThat(shared.headFor(question("seat:other/"), 410, 410, AN_HOUR)).hasValue(410);

        reads.getFirst().complete(new Page(new byte[1], 1, null));
        for (long head = 11; head < 410; head++) {
            assertThat(shared.headFor(MAP, head, 500 + head, AN_HOUR)).hasValue(511);
            assertThat(page(MAP, 511, "", 0)).isNotDone();
        }

        assertThat(first).isDone();
        assertThat(reads).hasSize(2);
    }

    @Test
    void nobodyWaitsLongForAListingThatDoesNotEndOrBeyondTheirDeadline() {
        shared.headFor(MAP, 10, 10, AN_HOUR);
        assertThat(shared.headFor(MAP, 11, 11, SharedBalances.GATHER_NANOS)).hasValue(11);
        assertThat(shared.headFor(MAP, 12, 12, AN_HOUR)).isEmpty();
        nanos.addAndGet(SharedBalances.GATHER_NANOS);
        assertThat(shared.headFor(MAP, 12, 13, AN_HOUR)).hasValue(13);
    }

    @Test
    void aPageIsKeptUnlessItFailedOrItsIndexWasClosedOrOthersNeedTheRoom() {
        CompletableFuture<Page> failed = page(MAP, 10, "", 0);
        reads.getLast().completeExceptionally(new IllegalStateException());
        assertThat(failed).isCompletedExceptionally();

        assertThat(page(MAP, 10, "", 0)).isNotDone();
        reads.getLast().complete(new Page(new byte[600 << 10], 1, "a"));
        assertThat(page(MAP, 10, "", 0)).isDone();
        assertThat(page(MAP, 10, "", 1)).isNotDone();

        assertThat(page(MAP, 10, "a", 0)).isNotDone();
        reads.getLast().complete(new Page(new byte[600 << 10], 1, null));
        assertThat(page(MAP, 10, "a", 0)).isDone();
        assertThat(page(MAP, 10, "", 0)).isNotDone();
    }

    private CompletableFuture<Page> page(Question question, long head, String afterTag, int generation) {
        return shared.page(new PageKey(question, head, afterTag, generation), () -> {
            reads.add(new CompletableFuture<>());
            return reads.getLast();
        });
    }

    private static Question question(String prefix) {
        return new Question(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatHeld"), BalanceQuery.of("one-a-seat", prefix));
    }
}
