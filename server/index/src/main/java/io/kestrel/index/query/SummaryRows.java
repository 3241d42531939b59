package io.kestrel.index.query;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.TagSummary;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.io.PageLoad;
import org.jspecify.annotations.Nullable;

/** What stands behind one {@link TagSummary}. */
final class SummaryRows implements TagSummary.Rows {
    private final TermProbe probe = new TermProbe();
    private final TypeCodes typeCodes;
    private boolean hasCounts;

    private SummaryRows(TypeCodes typeCodes) {
        this.typeCodes = typeCodes;
    }

    /** The probe whose findings the summary shows. */
    static TermProbe probeOf(TagSummary summary, TypeCodes typeCodes, boolean withCounts) {
        SummaryRows rows = summary.rows() instanceof SummaryRows own && own.typeCodes.equals(typeCodes)
                ? own
                : new SummaryRows(typeCodes);
        summary.show(rows);
        rows.hasCounts = withCounts;
        return rows.probe;
    }

    @Override
    public @Nullable PageLoad missing() {
        return probe.missing;
    }

    @Override
    public int size() {
        return probe.found.size();
    }

    @Override
    public long count(int row) {
        check(hasCounts, "a summary of recent events has no counts");
        return probe.found.count(row);
    }

    @Override
    public long last(int row) {
        check(probe.onlyCountsThrough == 0, "a summary of counts has no positions");
        return probe.found.last(row);
    }

    @Override
    public String type(int row) {
        return typeCodes.typeOf(probe.found.code(row));
    }

    @Override
    public byte[] typeUtf8(int row) {
        return typeCodes.utf8(probe.found.code(row));
    }
}
