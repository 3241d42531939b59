package io.kestrel.node.declined;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Settlement.LaterEvent;
import io.kestrel.model.Settlement.LaterEvents;
import io.kestrel.node.followup.DeclinedRows;
import io.kestrel.node.followup.FollowUpTotals;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What an operator is shown of declined follow-ups. Each answer is small, however many and large they are. */
final class DeclinedReads {
    private static final int ENTRIES_A_PAGE = 100;
    private static final int PAGE_CHARS = 128 << 10;
    private static final int LATER_EVENTS_A_TAG = 5;

    private DeclinedReads() {}

    static DeclinedFollowUps page(Position after, IndexView view, StoredFollowUps log) {
        List<DeclinedFollowUps.Entry> entries = new ArrayList<>();
        long chars = 0;
        for (FollowUpEnded decline : DeclinedRows.unsettledAfter(after.value(), view, ENTRIES_A_PAGE)) {
            if (chars >= PAGE_CHARS) break;
            entries.add(entryOf(decline, log));
            chars += entries.getLast().toString().length();
        }
        // In this order, since a row may be newer than the view, and no difference may be negative.
        DeclinedRows.Counts counts = DeclinedRows.Counts.in(view);
        long declined = Math.max(counts.listed(), FollowUpTotals.in(view).declined());
        return new DeclinedFollowUps(entries, declined - counts.settled(), declined - counts.listed());
    }

    private static DeclinedFollowUps.Entry entryOf(FollowUpEnded decline, StoredFollowUps log) {
        long position = decline.turn().position();
        List<String> types = new ArrayList<>();
        List<String> tags = new ArrayList<>();
        log.visit(position, position, stored -> {
            if (!stored.fits()) return;
            FlatGroup events = stored.events();
            namesOf(events, Query.Item::types).stream()
                    .limit(DeclinedFollowUps.MOST_NAMES)
                    .forEach(types::add);
            tagsOf(events).stream().limit(DeclinedFollowUps.MOST_NAMES).forEach(tags::add);
        });
        return new DeclinedFollowUps.Entry(
                Position.of(position), Instant.ofEpochMilli(decline.turn().dueMillis()), decline.reason(), types, tags);
    }

    static List<String> typesAt(long position, StoredFollowUps log) {
        return log.require(position, stored -> namesOf(stored.events(), Query.Item::types));
    }

    static List<String> tagsOf(FlatGroup append) {
        return namesOf(append, Query.Item::tags);
    }

    private static List<String> namesOf(FlatGroup append, Function<Query.Item, List<String>> ofEvent) {
        return IntStream.iterate(append.firstEvent(0), event -> event < append.endOfEvents(0), append::next)
                .boxed()
                .flatMap(event -> ofEvent.apply(Decoded.item(append, event)).stream())
                .distinct()
                .toList();
    }

    /** The rarest tags first, so that the events of a whole show do not hide those of the seat. */
    static List<LaterEvents> laterEvents(List<String> tags, long after, IndexView view, AppliedLog applied) {
        return tags.stream()
                .map(tag -> new LaterEvents(tag, view.count(Query.tagged(tag), after, view.head()), List.of()))
                .filter(counted -> counted.count() > 0)
                .sorted(Comparator.comparingLong(LaterEvents::count))
                .limit(DeclinedFollowUps.MOST_NAMES)
                .map(counted ->
                        new LaterEvents(counted.tag(), counted.count(), latest(counted.tag(), after, view, applied)))
                .toList();
    }

    private static List<LaterEvent> latest(String tag, long after, IndexView view, AppliedLog applied) {
        return Arrays.stream(view.find(Query.tagged(tag), after, view.head(), true, LATER_EVENTS_A_TAG))
                .sorted()
                .mapToObj(position -> new LaterEvent(
                        Position.of(position), applied.event(position).event().type()))
                .toList();
    }
}
