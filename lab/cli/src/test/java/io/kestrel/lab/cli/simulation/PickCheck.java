package io.kestrel.lab.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.kestrel.lab.check.PoolModel;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.AppendResult.UnusablePool.Problem;
import io.kestrel.model.Event;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.AppliedLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;

/** Replays a run's log into the plain model, and holds each pick against it at the very place where the log decided it. */
final class PickCheck {
    private final World world;
    private final Pickers pickers;
    private final PoolModel model = new PoolModel();
    private final Map<String, AppendResult> logged = new HashMap<>();

    private PickCheck(World world, Pickers pickers) {
        this.world = world;
        this.pickers = pickers;
    }

    static void judge(World world, Pickers pickers, AppliedLog log) {
        var check = new PickCheck(world, pickers);
        var batches = new AppliedBatches(log, ChainHead.EMPTY);
        while (batches.next() instanceof Batch batch) check.replay(batch);
        pickers.byKey.values().forEach(check::judgeAnswers);
    }

    /** A change of a rule or a pool follows the closing of its key, which says where it lies among the events. */
    private void replay(Batch batch) {
        Queue<AppendKey> appends = new ArrayDeque<>(AppendKey.allIn(batch));
        for (ControlRecord record : batch.controlRecords()) {
            switch (record) {
                case ControlRecord.KeyClosed(String key, Declined answer) -> {
                    while (appends.peek() instanceof AppendKey next
                            && next.firstPosition() <= answer.position().value()) onCommitted(appends.remove(), batch);
                    onClosed(key, answer);
                }
                case ControlRecord.RuleAdded(Rule rule) when !rule.sum() -> model.setRule(rule.name(), rule);
                case ControlRecord.RuleRemoved(String name) -> model.setRule(name, null);
                default -> {}
            }
        }
        appends.forEach(append -> onCommitted(append, batch));
    }

    private void onCommitted(AppendKey append, Batch batch) {
        long last = append.firstPosition() + append.eventCount() - 1;
        List<Event> events = LongStream.rangeClosed(append.firstPosition(), last)
                .mapToObj(position -> batch.event(position).event())
                .toList();
        if (pickers.byKey.get(append.key()) instanceof Pickers.Sent sent) {
            List<String> picked = sent.append.extras().pick() == null ? List.of() : judgePick(sent, events);
            assertThat(model.allows(events)).as("the rules allow %s", events).isTrue();
            var answer = new Committed(Position.of(append.firstPosition()), Position.of(last), false, picked);
            assertThat(logged.put(append.key(), answer)).isNull();
        }
        events.forEach(model::add);
    }

    private List<String> judgePick(Pickers.Sent sent, List<Event> events) {
        List<String> picked = events.stream()
                .filter(event -> event.data().size() > 0)
                .map(event -> event.tags().getLast())
                .toList();
        assertThat(events).isEqualTo(PoolModel.expand(sent.append.events(), picked));
        assertThat(model.mayPick(sent.append, picked))
                .as("%s may pick %s", sent.append, picked)
                .isTrue();

        boolean isFirst =
                model.freeRuns(sent.append).findFirst().orElseThrow().tags().equals(picked);
        assertThat(isFirst || !sent.wasAlone)
                .as("%s is the first run for %s", picked, sent.append)
                .isTrue();
        world.count(
                sent.wasAlone
                        ? "picks: the first run, alone"
                        : isFirst ? "picks: the first run" : "picks: a later run");
        return picked;
    }

    private void onClosed(String key, Declined answer) {
        if (pickers.poolChanges.get(key) instanceof PoolChange change) model.setPool(change.name(), change.pool());
        if (!(pickers.byKey.get(key) instanceof Pickers.Sent sent)) return;
        assertThat(logged.put(key, answer)).isNull();
        assertThat(answer.position().value()).isGreaterThanOrEqualTo(sent.floor);
        if (sent.append.extras().pick() == null) return;

        Append pick = sent.append;
        Reason reason = answer.reason();
        if (reason instanceof BrokenRule broken) {
            // Another choice would have met the same rule, and no rule on a picked tag is an answer.
            assertThat(pick.events()).anyMatch(event -> event.tags().contains(broken.tag()));
            assertThat(model.freeRuns(pick).filter(run -> !run.tags().contains(broken.tag())))
                    .noneMatch(run -> model.allows(PoolModel.expand(pick.events(), run.tags())));
        } else if (reason instanceof UnusablePool(String _, Problem problem)
                && problem == Problem.TAG_NOT_COVERED
                && !sent.wasAlone) {
            // It may have passed over runs that rivals had chosen.
            assertThat(model.freeRuns(pick).map(model::uncovered))
                    .as("%s", pick)
                    .contains((UnusablePool) reason);
        } else {
            assertThat(reason).as("%s", pick).isEqualTo(model.reasonAgainst(pick));
        }
        world.count("picks: declined, "
                + (reason instanceof UnusablePool unusable
                        ? unusable.problem()
                        : reason.getClass().getSimpleName()));
    }

    private void judgeAnswers(Pickers.Sent sent) {
        AppendResult outcome = logged.get(sent.append.key());
        boolean isPick = sent.append.extras().pick() != null;
        for (AppendResult answer : sent.answers) {
            switch (answer) {
                case Committed done -> {
                    assertThat(new Committed(done.first(), done.last(), false, done.picked()))
                            .isEqualTo(outcome);
                    if (isPick && done.duplicate()) world.count("picks: duplicate");
                }
                case Declined no ->
                    assertThat(new Declined(no.reason(), no.position(), false)).isEqualTo(outcome);
                case Conflict _ -> {
                    assertThat(sent.append.condition().clauses()).isNotEmpty();
                    assertThat(outcome).as("a Conflict is final").isNull();
                    world.count("picks: Conflict");
                }
                case Invalid invalid -> fail("%s got %s", sent.append, invalid);
                case Refused _, Unknown _ ->
                    world.count("picks: " + answer.getClass().getSimpleName());
            }
        }
        if (sent.answers.stream().allMatch(Refused.class::isInstance))
            assertThat(outcome).as("%s was only refused", sent.append).isNull();
    }
}
