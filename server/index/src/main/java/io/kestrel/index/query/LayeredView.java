package io.kestrel.index.query;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.ComingQuestions;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.api.Row;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.api.TagSummary.Outcome;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.keys.KeyFilter;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.MemtableList;
import io.kestrel.index.query.Cursor.Walk;
import io.kestrel.index.tags.TagSummaries;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Int128;
import io.kestrel.model.Newest;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.TagBalance;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A view is only a position. Each question finds out afresh which events are in memory and which in the files.
 *
 * @param checksum from {@link #checksumOf}, since the view of an idle log is kept for long
 */
public record LayeredView(
        IndexHead end,
        long originPosition,
        MemtableList memory,
        IndexFiles files,
        KeyFilter keyFilter,
        TagSummaries summaries,
        TypeCodes typeCodes,
        WalkedBalances walked,
        long checksum)
        implements IndexView {
    private static final long[] NOTHING = {};

    public static long checksumOf(IndexHead end, long originPosition) {
        return end.checksum() + originPosition;
    }

    private void requireUsable() {
        memory.requireUsable();
        if (checksumOf(end, originPosition) != checksum) throw Parity.flipped();
    }

    @Override
    public long head() {
        return end.chain().position();
    }

    @Override
    public long count(Query query, long after, long through) {
        try (QueryEvaluation evaluation = evaluation(after, through, false)) {
            return evaluation == null ? 0 : evaluation.count(query);
        }
    }

    @Override
    public long[] find(Query query, long after, long through, boolean backwards, int limit) {
        try (QueryEvaluation evaluation = evaluation(after, through, backwards)) {
            return evaluation == null || limit <= 0 ? NOTHING : evaluation.find(query, limit);
        }
    }

    @Override
    public @Nullable Newest newest(Query query, long after, long through) {
        try (QueryEvaluation evaluation = evaluation(after, through, true)) {
            return evaluation == null ? null : evaluation.newest(query);
        }
    }

    @Override
    public Outcome summarize(byte[] tag, int offset, int length, TagSummary into) {
        return fill(SummaryRows.probeOf(into, typeCodes, true).aimAtTag(tag, offset, length), 0);
    }

    @Override
    public Outcome countByType(byte[] tag, int offset, int length, TagSummary into) {
        TermProbe probe = SummaryRows.probeOf(into, typeCodes, true).aimAtTag(tag, offset, length);
        return fill(probe.forCountsThrough(head()), 0);
    }

    @Override
    public Outcome summarizeAfter(long after, byte[] tag, int offset, int length, TagSummary into) {
        return fill(SummaryRows.probeOf(into, typeCodes, false).aimAtTag(tag, offset, length), after);
    }

    @Override
    public Outcome summarizeLatest(long after, byte[] tag, int offset, int length, TagSummary into) {
        TermProbe probe = SummaryRows.probeOf(into, typeCodes, false).aimAtTag(tag, offset, length);
        requireUsable();
        return SummaryLookUp.fillLatest(
                probe, Math.max(after, originPosition), head(), memory.layers(), summaries, files.mayRead());
    }

    private Outcome fill(TermProbe probe, long after) {
        requireUsable();
        return SummaryLookUp.fill(
                probe, Math.max(after, originPosition), head(), memory.layers(), summaries, files.mayRead());
    }

    private @Nullable QueryEvaluation evaluation(long after, long through, boolean backwards) {
        requireUsable();
        var walk = new Walk(Math.max(after, originPosition), Math.min(through, head()), backwards);
        return walk.after() < walk.through()
                ? new QueryEvaluation(memory.layers(), files, summaries, typeCodes, walk)
                : null;
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        if (after <= originPosition && typeCodes.isFull() && !(haveCodes(taken) && haveCodes(returned)))
            return walkedBalance(new WalkedBalances.Question(tag, taken, returned, false))
                    .events();
        try (QueryEvaluation evaluation = evaluation(after, head(), false)) {
            return evaluation == null ? 0 : evaluation.balance(tag, taken, returned);
        }
    }

    @Override
    public AmountSum sum(String tag, List<String> types, long after, long through) {
        if (after <= originPosition && through >= head() && typeCodes.isFull() && !haveCodes(types))
            return walkedBalance(new WalkedBalances.Question(tag, types, List.of(), true));
        try (QueryEvaluation evaluation = evaluation(after, through, false)) {
            return evaluation == null ? AmountSum.ZERO : evaluation.sum(tag, types);
        }
    }

    private boolean haveCodes(List<String> types) {
        for (int i = 0; i < types.size(); i++) {
            if (typeCodes.codeOf(types.get(i)) == TypeCodes.UNCODED) return false;
        }
        return true;
    }

    private AmountSum walkedBalance(WalkedBalances.Question question) {
        WalkedBalances.Known known = walked.get(question);
        // A newer view may have left the answer. The index has reached that far, so the events between can be taken
        // off.
        if (known != null && known.through() >= head())
            return known.balance().minus(walk(question, head(), known.through()));
        AmountSum balance = known == null
                ? walk(question, originPosition, head())
                : known.balance().plus(walk(question, known.through(), head()));
        if (known != null || count(Query.tagged(question.tag()), 0, head()) >= WalkedBalances.LEAST_EVENTS)
            walked.put(question, new WalkedBalances.Known(head(), balance));
        return balance;
    }

    private AmountSum walk(WalkedBalances.Question question, long after, long through) {
        requireUsable();
        if (after == through) return AmountSum.ZERO;
        try (var evaluation =
                new QueryEvaluation(memory.layers(), files, summaries, typeCodes, new Walk(after, through, false))) {
            return question.sums()
                    ? evaluation.sum(question.tag(), question.taken())
                    : new AmountSum(
                            evaluation.balance(question.tag(), question.taken(), question.returned()), Int128.ZERO);
        }
    }

    @Override
    public List<String> tags(String prefix, String after, int limit) {
        requireUsable();
        return new TagListing(prefix, after, limit).from(memory.layers(), files);
    }

    @Override
    public @Nullable String balances(
            Rule rule,
            BalanceQuery query,
            long through,
            String afterTag,
            int mostTags,
            Consumer<TagBalance> found,
            BooleanSupplier goesOn) {
        requireUsable();
        check(through <= head(), "position %d is beyond this view's head, %d", through, head());
        var listing = new SummaryListing(
                query.prefix(), afterTag, rule.isPrefix() ? mostTags : 1, memory.layers(), files, through);
        var balances = new SummaryBalances(this, typeCodes, rule, query.types(), through);
        while (listing.next()) {
            if (balances.of(listing.tag(), listing.summary()) instanceof TagBalance balance) found.accept(balance);
            if (!goesOn.getAsBoolean()) break;
        }
        return listing.hasEnded() || !rule.isPrefix() ? null : listing.tag();
    }

    @Override
    public @Nullable KeyState lookUp(byte[] utf8, int offset, int length) {
        requireUsable();
        KeyState state = KeySearch.find(utf8, offset, length, memory.layers(), keyFilter, files);
        return state instanceof KeyRange range && range.last() > head() ? null : state;
    }

    @Override
    public List<String> keys(String family, String start, int limit) {
        requireUsable();
        Layers layers = memory.layers();
        List<byte[]> names = new ArrayList<>();
        for (int i = 0; i < layers.memtables().size(); i++) {
            if (layers.endOf(i) > layers.flushedThrough())
                names.addAll(layers.memtables().get(i).keysInOrder.find(family, start, limit));
        }
        names.addAll(files.keysStartingWith(Name.textKey(family + start), limit));
        return names.stream()
                .map(name -> new String(name, 1, name.length - 1, StandardCharsets.UTF_8))
                .distinct()
                .limit(limit)
                .toList();
    }

    @Override
    public List<Row> rows(byte[] from, byte[] before, int limit) {
        requireUsable();
        return RowListing.list(from, before, limit, memory.layers(), files);
    }

    @Override
    public void expect(Consumer<ComingQuestions> names) {
        LookAhead.at(this, names);
    }

    @Override
    public IndexView asOf(IndexHead earlier) {
        if (earlier.chain().position() > head()) throw new IllegalArgumentException("that end is beyond this view's");
        return new LayeredView(
                earlier,
                originPosition,
                memory,
                files,
                keyFilter,
                summaries,
                typeCodes,
                walked,
                checksumOf(earlier, summaries.originPosition()));
    }

    @Override
    public IndexView withoutFileReads() {
        return new LayeredView(
                end, originPosition, memory, files.cachesOnly(), keyFilter, summaries, typeCodes, walked, checksum);
    }

    @Override
    public long memoryStart() {
        long start = memory.layers().memoryStart();
        return start == originPosition ? 0 : start;
    }
}
