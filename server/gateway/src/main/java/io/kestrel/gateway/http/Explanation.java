package io.kestrel.gateway.http;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limit;
import io.kestrel.model.Rule;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an append would fare as of {@code key.head()}. The store stops at the first check that fails; this has them all.
 *
 * @param verdict the sequencer's
 * @param balances in the order in which the store judges them
 */
record Explanation(
        KeyLookup key,
        AppendResult verdict,
        @Nullable ReceiptCheck receipt,
        List<ClauseCheck> clauses,
        @Nullable DeadlineCheck deadline,
        List<BalanceCheck> balances) {
    record ReceiptCheck(boolean holds) {}

    record ClauseCheck(Clause clause, long matches) {
        boolean holds() {
            return matches <= clause.tolerate();
        }
    }

    /** @param now by this node's clock */
    record DeadlineCheck(Instant notAfter, Instant now) {
        boolean holds() {
            return now.toEpochMilli() <= notAfter.toEpochMilli();
        }
    }

    /** What an append's events add to a balance. */
    record Change(BigInteger units, boolean lacksAnAmount) {
        static final Change NONE = new Change(BigInteger.ZERO, false);

        /** @param sign 1 if the event takes, and -1 if it returns */
        static Change of(Event event, int sign, boolean sums, String tag) {
            long units = sums ? event.amounts().getOrDefault(tag, 0L) : 1;
            return new Change(
                    BigInteger.valueOf(sign * units), sums && !event.amounts().containsKey(tag));
        }

        Change plus(Change other) {
            return new Change(units.add(other.units), lacksAnAmount || other.lacksAnAmount);
        }
    }

    /** @param rule null for a limit, which is known by its number */
    record BalanceCheck(@Nullable Rule rule, int limit, String tag, BigInteger balance, Change change, long atMost) {
        boolean holds() {
            if (change.lacksAnAmount) return false;
            BigInteger after = balance.add(change.units);
            if (change.units.signum() > 0)
                return atMost == Limit.UNBOUNDED || after.compareTo(BigInteger.valueOf(atMost)) <= 0;
            return change.units.signum() == 0 || after.signum() >= 0;
        }
    }

    String answer() {
        return switch (verdict) {
            case AppendResult.Committed committed -> committed.duplicate() ? "duplicate" : "committed";
            case AppendResult.Conflict _ -> "conflict";
            case AppendResult.Declined _ -> "declined";
            case AppendResult.Invalid _ -> "key_reused";
            case AppendResult.Refused _, AppendResult.Unknown _ ->
                throw new IllegalStateException("no verdict is " + verdict);
        };
    }

    /** No field is at the top that a careless client could take for an append's answer. */
    void write(JsonOut out) {
        out.object(() -> {
            out.field("wouldBe", answer());
            out.name("key").object(() -> writeKey(key, out));
            if (receipt != null) out.name("receipt").object(() -> out.field("holds", receipt.holds()));
            out.name("clauses").array(() -> clauses.forEach(check -> write(check, out)));
            if (deadline != null) out.name("deadline").object(() -> write(deadline, out));
            out.name("balances").array(() -> balances.forEach(check -> write(check, out)));
            out.position("head", key.head());
        });
    }

    /** The fields that {@code /v1/lookup} has too. */
    static void writeKey(KeyLookup lookup, JsonOut out) {
        AppendResult.Committed committed = lookup.committed();
        out.field("committed", committed != null);
        if (committed != null)
            out.field("first", committed.first())
                    .field("last", committed.last())
                    .cursor("lastCursor", committed.last());
        if (lookup.declined() instanceof AppendResult.Declined declined)
            out.name("declined").object(() -> HttpAnswers.declined(out, declined));
    }

    private static void write(ClauseCheck check, JsonOut out) {
        out.object(() -> out.field("holds", check.holds())
                .field("matches", check.matches())
                .field("after", check.clause().after())
                .field("tolerate", check.clause().tolerate()));
    }

    private static void write(DeadlineCheck check, JsonOut out) {
        out.field("holds", check.holds()).field("notAfter", check.notAfter()).field("now", check.now());
    }

    private static void write(BalanceCheck check, JsonOut out) {
        out.object(() -> {
            out.field("holds", check.holds());
            if (check.rule() instanceof Rule rule) out.field("rule", rule.name());
            else out.field("limit", check.limit());
            out.field("tag", check.tag())
                    .field("balance", check.balance())
                    .field("change", check.change().units());
            if (check.atMost() != Limit.UNBOUNDED) out.field("atMost", check.atMost());
            if (check.change().lacksAnAmount()) out.field("missingAmount", true);
        });
    }
}
