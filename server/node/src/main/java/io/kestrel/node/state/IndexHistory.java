package io.kestrel.node.state;

import io.kestrel.index.api.ComingQuestions;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Int128;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.sequencer.History;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The index, as the sequencer's {@link History}. */
public record IndexHistory(IndexView view, long head) implements History {
    private static final ThreadLocal<TagSummary> SUMMARIES = ThreadLocal.withInitial(TagSummary::new);

    public IndexHistory(IndexView view) {
        this(view, view.head());
    }

    /** Unlike {@link #through}, it may be asked about keys, and is as quick as the view. The position must be the end of a batch. */
    public static IndexHistory asOf(IndexView view, long position, long closedKeys) {
        var chain = new ChainHead(position, ChainHash.ZERO, 0);
        return new IndexHistory(
                view.asOf(new IndexHead(chain, closedKeys, view.end().rules(), OptionalLong.empty())));
    }

    /** Names the keys, and the tags of the clauses and limits, that a look-up of the group will ask about. */
    public static void announce(FlatGroup group, ComingQuestions coming) {
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at))
                announce(group, group.query(at), group.after(at), coming);
        }
        for (int member = 0; member < group.members(); member++) {
            coming.key(group.bytes(), group.offset(group.key(member)), group.length(group.key(member)));
            for (int at = group.firstLimit(member); at < group.endOfLimits(member); at = group.end(at))
                announce(group, group.taken(at), 0, coming);
        }
    }

    private static void announce(FlatGroup group, int query, long after, ComingQuestions coming) {
        for (int item = group.firstItem(query); item < group.end(query); item = group.next(item)) {
            if (group.tags(item) != 1) continue;
            int tag = group.tag(item, 0);
            coming.tagAfter(after, group.bytes(), group.offset(tag), group.length(tag));
        }
    }

    @Override
    public History through(long position) {
        return new IndexHistory(view, position);
    }

    @Override
    public long count(Query query, long after) {
        return view.count(query, after, head);
    }

    @Override
    public long newest(Query query, long after) {
        long[] found = view.find(query, after, head, true, 1);
        return found.length == 0 ? 0 : found[0];
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        if (head == view.head()) return view.balance(tag, taken, returned, after);
        return count(tag, taken, after) - count(tag, returned, after);
    }

    @Override
    public Int128 sum(String tag, List<String> types, long after) {
        return view.sum(tag, types, after, head).total();
    }

    private long count(String tag, List<String> types, long after) {
        return types.isEmpty() ? 0 : count(new Query(List.of(new Query.Item(types, List.of(tag)))), after);
    }

    @Override
    public long newestBySummaries(FlatGroup group, int query, long after) {
        if (head != view.head() || !group.hasOneTagAnItem(query)) return UNSUMMARIZED;

        TagSummary summary = SUMMARIES.get();
        long newest = 0;
        for (int item = group.firstItem(query); item < group.end(query); item = group.next(item)) {
            int tag = group.tag(item, 0);
            if (!isFilled(
                    view.summarizeAfter(after, group.bytes(), group.offset(tag), group.length(tag), summary), summary))
                return UNSUMMARIZED;
            for (int row = 0; row < summary.size(); row++) {
                if (matches(group, item, summary, row)) newest = Math.max(newest, summary.last(row));
            }
        }
        return newest;
    }

    @Override
    public long balanceBySummary(FlatGroup group, int limit) {
        if (head != view.head() || !group.isLimitOnOneTag(limit)) return UNSUMMARIZED;

        TagSummary summary = SUMMARIES.get();
        int taken = group.firstItem(group.taken(limit));
        int tag = group.tag(taken, 0);
        if (!isFilled(view.countByType(group.bytes(), group.offset(tag), group.length(tag), summary), summary))
            return UNSUMMARIZED;

        int returned = group.returned(limit);
        long balance = 0;
        for (int row = 0; row < summary.size(); row++) {
            if (matches(group, taken, summary, row)) balance += summary.count(row);
            if (group.hasItems(returned) && matches(group, group.firstItem(returned), summary, row))
                balance -= summary.count(row);
        }
        return balance;
    }

    @Override
    public boolean mayHaveTag(FlatGroup group, int tag, long after) {
        TagSummary summary = SUMMARIES.get();
        return isFilled(
                        view.summarizeAfter(after, group.bytes(), group.offset(tag), group.length(tag), summary),
                        summary)
                ? summary.size() > 0
                : History.super.mayHaveTag(group, tag, after);
    }

    @Override
    public void spend(int steps) {
        TimeLimit.spend(steps);
    }

    private static boolean isFilled(TagSummary.Outcome outcome, TagSummary summary) {
        if (outcome == TagSummary.Outcome.NEEDS_DISK) throw new OutOfTimeException(summary.missing());
        return outcome == TagSummary.Outcome.FILLED;
    }

    private static boolean matches(FlatGroup group, int item, TagSummary summary, int row) {
        for (int number = 0; number < group.types(item); number++) {
            int type = group.type(item, number);
            if (summary.isType(row, group.bytes(), group.offset(type), group.length(type))) return true;
        }
        return group.types(item) == 0;
    }

    @Override
    public long closedKeys() {
        return view.end().closedKeys();
    }

    @Override
    public @Nullable AppendResult lookUp(String key) {
        return answerOf(view.lookUp(key));
    }

    @Override
    public @Nullable AppendResult lookUp(FlatGroup group, int key) {
        return answerOf(view.lookUp(group.bytes(), group.offset(key), group.length(key)));
    }

    private static @Nullable AppendResult answerOf(@Nullable KeyState state) {
        return switch (state) {
            case null -> null;
            case KeyRange(long first, long last) -> new Committed(Position.of(first), Position.of(last), true);
            case KeyState.Closed closed -> closed.answer().asDuplicate();
        };
    }
}
