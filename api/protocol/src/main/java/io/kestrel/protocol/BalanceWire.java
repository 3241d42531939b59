package io.kestrel.protocol;

import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.Limits;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The messages of {@code Store.Balances}. */
public final class BalanceWire {
    private BalanceWire() {}

    public static Wire.BalancesRequest request(
            BalanceQuery query, Consistency consistency, @Nullable BalanceBookmark resume, @Nullable UUID history) {
        var wire = Wire.BalancesRequest.newBuilder()
                .setRule(query.rule())
                .setPrefix(query.prefix())
                .addAllTypes(query.types())
                .setHistory(ToWire.uuid(history));
        if (resume != null)
            wire.getResumeBuilder()
                    .setHead(resume.head().value())
                    .setRule(RuleWire.toWire(resume.rule()))
                    .setAfterTag(resume.afterTag());
        else if (consistency instanceof Consistency.AtLeast reach)
            wire.setAtLeast(reach.position().value());
        return wire.build();
    }

    public static BalanceQuery query(Wire.BalancesRequest wire) {
        return new BalanceQuery(wire.getRule(), wire.getPrefix(), wire.getTypesList());
    }

    public static BalanceBookmark bookmark(Wire.BalanceBookmark wire) {
        FromWire.requireKnownFields(wire);
        return new BalanceBookmark(
                FromWire.position("resume.head", wire.getHead()),
                RuleWire.fromWire(wire.getRule()),
                wire.getAfterTag());
    }

    /** @param handOut makes the position of a number */
    public static TagBalance row(Wire.BalancePage page, int row, LongFunction<Position> handOut) {
        long position = page.getPositions(row);
        return new TagBalance(
                page.getTags(row),
                page.getLargeBalancesCount() > 0 && page.containsLargeBalances(row)
                        ? new BigInteger(page.getLargeBalancesOrThrow(row))
                        : BigInteger.valueOf(page.getBalances(row)),
                position == 0 ? null : new Newest(handOut.apply(position), page.getTypeNames(page.getTypes(row))));
    }

    /** Gathers the rows of one page. */
    public static final class PageWriter {
        /** The most that a row's numbers and framing take, unless its balance is large. */
        private static final int ROW_BYTES = 24;

        private static final int LARGE_BALANCE_BYTES = 48;

        private final Wire.BalancePage.Builder page = Wire.BalancePage.newBuilder();
        private final Map<String, Integer> typeNumbers = new HashMap<>();
        private long bytes;

        public void add(TagBalance row) {
            BigInteger balance = row.balance();
            if (balance.bitLength() < Long.SIZE) page.addBalances(balance.longValue());
            else {
                page.putLargeBalances(page.getTagsCount(), balance.toString())
                        .addBalances(balance.signum() > 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
                bytes += LARGE_BALANCE_BYTES;
            }
            Newest newest = row.newest();
            page.addTags(row.tag())
                    .addPositions(newest == null ? 0 : newest.position().value())
                    .addTypes(typeNumbers.computeIfAbsent(newest == null ? "" : newest.type(), this::addType));
            bytes += ROW_BYTES + Limits.utf8Bytes("tag", row.tag());
        }

        private int addType(String type) {
            bytes += Limits.utf8Bytes("type", type);
            return page.addTypeNames(type).getTypeNamesCount() - 1;
        }

        public int rows() {
            return page.getTagsCount();
        }

        /** About as many as {@link #finish} will give, and no fewer. */
        public long bytes() {
            return bytes;
        }

        public byte[] finish(long head, boolean isLast) {
            return page.setHead(head).setLast(isLast).build().toByteArray();
        }
    }
}
