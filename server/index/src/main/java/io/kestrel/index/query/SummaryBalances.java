package io.kestrel.index.query;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out a rule's balances from the summaries of tags. */
final class SummaryBalances {
    private final IndexView view;
    private final TypeCodes typeCodes;
    private final Rule rule;
    private final List<String> newestTypes;
    private final long through;
    private final TypeFilter taken;
    private final TypeFilter returned;
    private final TypeFilter newest;

    /** One of the types came too late to get a code, so a summary counts it together with all such. */
    private final boolean lacksCodes;

    SummaryBalances(IndexView view, TypeCodes typeCodes, Rule rule, List<String> newestTypes, long through) {
        this.view = view;
        this.typeCodes = typeCodes;
        this.rule = rule;
        this.newestTypes = newestTypes;
        this.through = through;
        taken = coded(rule.taken());
        returned = coded(rule.returned());
        newest = coded(newestTypes);
        lacksCodes = typeCodes.isFull()
                && taken.codes().length + returned.codes().length + newest.codes().length
                        < rule.taken().size() + rule.returned().size() + newestTypes.size();
    }

    private TypeFilter coded(List<String> types) {
        return TypeFilter.of(types.stream()
                .mapToInt(typeCodes::codeOf)
                .filter(code -> code != TypeCodes.UNCODED)
                .sorted()
                .toArray());
    }

    /** Null if it is zero. */
    @Nullable
    TagBalance of(String tag, TypeCounts summary) {
        if (!rule.covers(tag)) return null;
        if (lacksCodes && summary.lastOfType(TypeCodes.UNCODED) > 0) return byQueries(tag);
        long count = 0;
        int newestRow = -1;
        for (int row = 0; row < summary.size(); row++) {
            int code = summary.code(row);
            if (taken.accepts(code)) count += summary.count(row);
            if (returned.accepts(code)) count -= summary.count(row);
            if (newest.accepts(code) && (newestRow < 0 || summary.last(row) > summary.last(newestRow))) newestRow = row;
        }
        BigInteger balance = rule.sum()
                ? summary.sums()
                        .of(taken)
                        .minus(summary.sums().of(returned))
                        .total()
                        .toBigInteger()
                : BigInteger.valueOf(count);
        if (balance.signum() == 0) return null;
        return new TagBalance(
                tag,
                balance,
                newestRow < 0
                        ? null
                        : new Newest(Position.of(summary.last(newestRow)), typeCodes.typeOf(summary.code(newestRow))));
    }

    private @Nullable TagBalance byQueries(String tag) {
        BigInteger balance = total(tag, rule.taken()).subtract(total(tag, rule.returned()));
        return balance.signum() == 0
                ? null
                : new TagBalance(tag, balance, view.newest(on(tag, newestTypes), 0, through));
    }

    private BigInteger total(String tag, List<String> types) {
        if (types.isEmpty()) return BigInteger.ZERO;
        return rule.sum()
                ? view.sum(tag, types, 0, through).total().toBigInteger()
                : BigInteger.valueOf(view.count(on(tag, types), 0, through));
    }

    private static Query on(String tag, List<String> types) {
        return Query.of(new Query.Item(types, List.of(tag)));
    }
}
