package io.kestrel.node.declined;

import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.Rule;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link PendingScan} has come. A caller holds it as text, so that any node can go on from there.
 *
 * @param pass zero for the first, which looks for missing amounts. The others each follow the balances of a share of the tags.
 * @param count in the first pass, the changes of a balance so far. Afterwards, the number of those other passes.
 * @param passed the last range of this pass that has been judged
 */
record ScanPlace(long pass, long count, FollowUpTurn passed) {
    static final ScanPlace START = new ScanPlace(0, 0, FollowUpTurn.BEFORE_ALL);

    private static final Pattern TEXT = Pattern.compile("[~_]follow-ups" + "\\.(\\d{1,18})".repeat(4));

    /** Null for anything that {@link #toText} cannot have given. */
    static @Nullable ScanPlace parse(Rule rule, String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches() || rule.covers(text)) return null;
        long[] numbers = new long[4];
        for (int i = 0; i < numbers.length; i++) numbers[i] = Long.parseLong(parts.group(i + 1));
        return numbers[0] > numbers[1]
                ? null
                : new ScanPlace(numbers[0], numbers[1], new FollowUpTurn(numbers[2], numbers[3]));
    }

    /** It takes the place of a tag in a check's pages, so it begins as none of the rule's tags does. */
    String toText(Rule rule) {
        return (rule.tag().startsWith("~") ? "_" : "~") + "follow-ups." + pass + "." + count + "." + passed.dueMillis()
                + "." + passed.position();
    }

    boolean leadsTo(ScanPlace later) {
        return pass == later.pass && count == later.count && !passed.isAfter(later.passed);
    }
}
