package io.kestrel.lab.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Judges a saved history against every {@link Promise}. */
public final class Checker {
    private final Verdict verdict = new Verdict();
    private final Census census = new Census(verdict);
    private final History history;
    private Fact.@Nullable Began began;
    private volatile boolean logWasRead;

    private Checker(History history) {
        this.history = history;
    }

    public static Verdict judge(Path historyFolder) throws IOException {
        return new Checker(new History.Saved(historyFolder)).judge();
    }

    /** For a history that is small enough to keep in memory. */
    public static Verdict judge(List<Fact> facts) throws IOException {
        return new Checker(new History.Kept(facts)).judge();
    }

    private Verdict judge() throws IOException {
        history.forEachFact(this::takeWithoutLog);
        Fact.Began run = Objects.requireNonNull(began, "the history does not say how the run began");
        // Against a missing log every answer would look wrong, and bury the real finding.
        verdict.require(
                Promise.HEALS_BY_ITSELF,
                logWasRead,
                () -> "no node served its log at the end, so no answer was judged");
        if (!logWasRead) return verdict;
        census.requireTeeth(run);

        var log = new FinalLog(history, verdict);
        log.identifyEvents(run.earlierEvents(), verdict);
        verdict.tally("events in the log", log.end());
        var survey = new Survey(history, log, run, verdict);
        var reads = new ReadCheck(log, survey, verdict);
        var rules = new RuleHistory(log, survey);
        var declines = new DeclineCheck(log, survey, rules, verdict);
        var readFailures = new ReadFailureCheck(survey);
        var consumers = new ConsumerCheck(log, survey, verdict);
        history.forEachFact(fact -> {
            readFailures.take(fact);
            consumers.take(fact);
            switch (fact) {
                case Fact.Request request -> {
                    new RequestCheck(request, log, survey, run.faultsKnown(), verdict).run();
                    declines.judge(request);
                }
                case Fact.Abandon abandon -> declines.judge(abandon);
                case Fact.Scheduled followUp -> new FollowUpCheck(log, survey, verdict).judge(followUp);
                case Fact.RuleList list -> rules.judge(list, verdict);
                case Fact.Reading reading -> reads.judge(reading);
                case Fact.LookUp lookUp -> reads.judge(lookUp);
                case Fact.Delivered delivered -> reads.judge(delivered);
                case Fact.Ready ready -> reads.judge(ready);
                case Fact.HealthyMajority span -> new PauseCheck(survey, verdict).judge(span);
                case Fact.AwaitedSale sale -> new PauseCheck(survey, verdict).judge(sale);
                case Fact.Copy copy ->
                    verdict.require(
                            Promise.LOGS_ARE_IDENTICAL,
                            log.isCopiedBy(copy),
                            () -> copy + " differs from the log of " + log.end() + " events");
                default -> {}
            }
        });
        rules.judgeLog(verdict);
        readFailures.judge(verdict);
        consumers.judge();
        survey.closedKeys().judge(survey, verdict);
        return verdict;
    }

    private void takeWithoutLog(Fact fact) {
        census.count(fact);
        switch (fact) {
            case Fact.Began run -> began = run;
            case Fact.Copy _ -> logWasRead = true;
            case Fact.Observed seen ->
                verdict.require(
                        seen.promise(), seen.held(), () -> "at %.1f s: %s".formatted(seen.at() / 1e6, seen.detail()));
            default -> {}
        }
    }
}
