package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.PastDeadline;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadlinesAndFormatTest {
    @TempDir
    Path folder;

    /** Appends keep arriving while a deadline passes, so that it passes while a batch is being gathered. */
    @Test
    void noAppendIsStampedLaterThanItsDeadlineAndNoneIsDeclinedBeforeIt() {
        try (ScriptedNode node = new ScriptedNode(folder).committingAtOnce()) {
            for (int committed = 0; committed < 2000; ) {
                Instant deadline = Instant.ofEpochMilli(System.currentTimeMillis() + 10);
                List<CompletableFuture<AppendResult>> answers = new ArrayList<>();
                while (Instant.now().isBefore(deadline.plusMillis(2))) {
                    answers.add(node.send(Append.of(Event.of("Paid")).notAfter(deadline)));
                    LockSupport.parkNanos(50_000);
                }
                answers.forEach(CompletableFuture::join);
                node.commit(Append.of(Event.of("Next")));
                List<StoredEvent> log =
                        node.read(Selection.events(Query.ALL)).first().events();

                for (var answer : answers) {
                    if (answer.join() instanceof Committed at) {
                        committed++;
                        assertThat(log.get((int) at.first().value() - 1).timestamp())
                                .isBeforeOrEqualTo(deadline);
                    } else {
                        Declined declined = (Declined) answer.join();
                        assertThat(((PastDeadline) declined.reason()).timestamp())
                                .isAfter(deadline)
                                .isBeforeOrEqualTo(
                                        log.get((int) declined.position().value())
                                                .timestamp());
                    }
                }
            }
        }
    }

    @Test
    void anAppendThatIsSentAfterItsDeadlineDoesNotGetTheTimestampOfAStalledRound() {
        try (ScriptedNode node = new ScriptedNode(folder).committingAtOnce()) {
            var stalled = new CompletableFuture<Instant>();
            var roundGoesOn = new CompletableFuture<Boolean>();
            node.whenARoundReadsTheClock = () -> {
                stalled.complete(Instant.now());
                roundGoesOn.join();
            };
            var first =
                    node.send(Append.of(Event.of("Paid")).notAfter(Instant.now().plusSeconds(3600)));
            Instant deadline = stalled.join().plusMillis(20);
            ScriptedNode.await(() -> Instant.now().isAfter(deadline.plusMillis(20)));

            var late = node.send(Append.of(Event.of("Paid")).notAfter(deadline));
            ScriptedNode.await(node.consensus::hasAppendsWaiting);
            roundGoesOn.complete(true);

            assertThat(first.join()).isInstanceOf(Committed.class);
            assertThat(late.join())
                    .isInstanceOfSatisfying(
                            Declined.class, no -> assertThat(no.reason()).isInstanceOf(PastDeadline.class));
        }
    }

    @Test
    void inAnOlderFormatANodeServesNothingSaysWhyAndLeavesTheKeysFree() {
        List<Append> appends = List.of(
                Append.of(Event.of("Sold")),
                Append.of(Event.of("Loaded", "card:9").withAmount("card:9", 0)),
                Append.of(Event.of("Paid")).notAfter(Instant.now().plusSeconds(3600)));
        RuleChange summing = RuleChange.set(
                Rule.onPrefix("cards", "card:", Limit.UNBOUNDED, "Loaded").summing());
        try (ScriptedNode node = new ScriptedNode(folder).committingAtOnce()) {
            node.consensus.format = EntryFormat.LEAST_SERVED - 1;
            assertThat(appends)
                    .allSatisfy(
                            append -> assertThat(node.send(append).join()).isInstanceOf(AppendResult.Refused.class));
            assertThatThrownBy(() -> node.node
                            .administration()
                            .changeRule(summing, ScriptedNode.caller())
                            .join())
                    .hasCauseInstanceOf(UnavailableException.class);
            assertThat(node.store().status().ready()).isFalse();
            assertThat(node.store().status().waitingFor()).contains("writes entry format 4", "needs format 5");

            node.consensus.format = EntryFormat.LEAST_SERVED;
            assertThat(appends).noneMatch(append -> node.commit(append).duplicate());
        }
    }
}
