package io.kestrel.lab.check;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.NoneFits;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.AppendResult.UnusablePool.Problem;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the contract says of pools and picks, as plainly as it can be written. It shares no code with the store, and knows no sums. */
public final class PoolModel {
    private final Map<String, Rule> rules = new TreeMap<>();
    private final Map<String, Pool> pools = new HashMap<>();
    private final Map<String, Map<String, Long>> countsByTagAndType = new HashMap<>();

    public void setRule(String name, @Nullable Rule rule) {
        rules.compute(name, (_, _) -> rule);
    }

    public void setPool(String name, @Nullable Pool pool) {
        pools.compute(name, (_, _) -> pool);
    }

    public void add(Event event) {
        for (String tag : event.tags())
            countsByTagAndType.computeIfAbsent(tag, _ -> new HashMap<>()).merge(event.type(), 1L, Long::sum);
    }

    /** The events as they commit with these tags. */
    public static List<Event> expand(List<Event> events, List<String> picked) {
        List<Event> all = new ArrayList<>();
        for (Event event : events) {
            if (!event.perPicked()) all.add(event);
            for (String tag : event.perPicked() ? picked : List.<String>of()) {
                List<String> tags =
                        Stream.concat(event.tags().stream(), Stream.of(tag)).toList();
                all.add(new Event(event.type(), tags, event.data(), event.id(), event.metadata(), event.amounts()));
            }
        }
        return all;
    }

    /** Why the append's pick can have no tags now. Null if it can. */
    public @Nullable Reason reasonAgainst(Append append) {
        Pick pick = pickOf(append);
        for (String name : pick.pools()) {
            if (!pools.containsKey(name)) return new UnusablePool(name, Problem.UNKNOWN_POOL);
        }
        for (Pool pool : poolsOf(pick)) {
            if (!(rules.get(pool.rule()) instanceof Rule rule))
                return new UnusablePool(pool.name(), Problem.RULE_NOT_IN_FORCE);
            long taken = change(rule, append.events().stream().filter(Event::perPicked));
            if (taken < 1 || taken > rule.atMost()) return new UnusablePool(pool.name(), Problem.EVENTS_NOT_COUNTED);
        }
        if (poolsOf(pick).stream().flatMap(pool -> pool.rows().stream()).allMatch(row -> row.size() < pick.count()))
            return new UnusablePool(pick.pools().getFirst(), Problem.ROWS_TOO_SHORT);

        return freeRuns(append).findFirst().orElse(null) instanceof Run first ? uncovered(first) : new NoneFits();
    }

    /** Some neighbours in a row of a pool. */
    public record Run(Pool pool, List<String> tags) {}

    /** Best first. All of its pools must exist. */
    public Stream<Run> freeRuns(Append append) {
        Pick pick = pickOf(append);
        return poolsOf(pick).stream()
                .flatMap(pool -> pool.rows().stream()
                        .flatMap(row -> IntStream.rangeClosed(0, row.size() - pick.count())
                                .mapToObj(first -> new Run(pool, row.subList(first, first + pick.count())))))
                .filter(run -> isFree(run.tags, append));
    }

    /** Whether the append may have these tags now, though better ones may be free. */
    public boolean mayPick(Append append, List<String> tags) {
        Reason against = reasonAgainst(append);
        boolean mayBeAboutAnotherRun =
                against instanceof UnusablePool(String _, Problem problem) && problem == Problem.TAG_NOT_COVERED;
        return (against == null || mayBeAboutAnotherRun)
                && freeRuns(append).anyMatch(run -> run.tags.equals(tags) && uncovered(run) == null);
    }

    /** Null unless the pool's rule leaves one of its tags out. */
    public @Nullable UnusablePool uncovered(Run run) {
        Rule rule = Objects.requireNonNull(rules.get(run.pool.rule()));
        return run.tags.stream().allMatch(rule::covers)
                ? null
                : new UnusablePool(run.pool.name(), Problem.TAG_NOT_COVERED);
    }

    /** Whether every rule lets these events commit now. */
    public boolean allows(List<Event> events) {
        return events.stream().flatMap(event -> event.tags().stream()).allMatch(tag -> allows(events, tag));
    }

    /** A tag is not free just because the same append returns it. */
    private boolean isFree(List<String> run, Append append) {
        List<Event> repeated = append.events().stream().filter(Event::perPicked).toList();
        for (String tag : run) {
            if (!allows(expand(repeated, List.of(tag)), tag)) return false;
        }
        List<Event> all = expand(append.events(), run);
        return run.stream().allMatch(tag -> allows(all, tag));
    }

    private boolean allows(List<Event> events, String tag) {
        for (Rule rule : rules.values()) {
            if (!rule.covers(tag)) continue;
            long change =
                    change(rule, events.stream().filter(event -> event.tags().contains(tag)));
            long after = balance(rule, tag) + change;
            if ((change > 0 && after > rule.atMost()) || (change < 0 && after < 0)) return false;
        }
        return true;
    }

    private long balance(Rule rule, String tag) {
        return countsByTagAndType.getOrDefault(tag, Map.of()).entrySet().stream()
                .mapToLong(count -> rule.change(count.getKey()) * count.getValue())
                .sum();
    }

    private static long change(Rule rule, Stream<Event> events) {
        return events.mapToLong(event -> rule.change(event.type())).sum();
    }

    private List<Pool> poolsOf(Pick pick) {
        return pick.pools().stream()
                .map(name -> Objects.requireNonNull(pools.get(name)))
                .toList();
    }

    private static Pick pickOf(Append append) {
        return Objects.requireNonNull(append.extras().pick());
    }
}
