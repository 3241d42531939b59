package io.kestrel.index.query;

import io.kestrel.index.api.AmountSum;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The balances of long tags whose types have no code. Such a balance is found by walking, and every append under its rule asks
 * for it. With the last answer at hand, only the events since then are walked.
 */
public final class WalkedBalances {
    /** A tag with fewer events is quick to walk from its start. */
    static final int LEAST_EVENTS = 128;

    private static final int MOST_ENTRIES = 1024;
    private static final int MOST_CHARS = 2048;
    private static final int NAME_OVERHEAD_CHARS = 48;

    /** @param sums if not, its answer is a number of events alone */
    record Question(String tag, List<String> taken, List<String> returned, boolean sums) {
        private long chars() {
            long chars = tag.length();
            for (String type : taken) chars += NAME_OVERHEAD_CHARS + type.length();
            for (String type : returned) chars += NAME_OVERHEAD_CHARS + type.length();
            return chars;
        }
    }

    /** Over all history through a position, so it never goes out of date. */
    record Known(long through, AmountSum balance) {}

    private final Map<Question, Known> answers = new ConcurrentHashMap<>();

    @Nullable
    Known get(Question question) {
        return answers.get(question);
    }

    void put(Question question, Known answer) {
        if (question.chars() > MOST_CHARS) return;
        if (answers.size() >= MOST_ENTRIES && !answers.containsKey(question)) answers.clear();
        answers.merge(question, answer, (one, other) -> one.through > other.through ? one : other);
    }
}
