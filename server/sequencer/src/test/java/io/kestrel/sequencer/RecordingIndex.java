package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Int128;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log's present state, which notes what it is asked. In a node each question may cost a read from disk. */
final class RecordingIndex implements History {
    private final PlainLog log;
    private final List<String> questions = new ArrayList<>();

    RecordingIndex(PlainLog log) {
        this.log = log;
    }

    /** Those since the last call. */
    List<String> questions() {
        List<String> asked = List.copyOf(questions);
        questions.clear();
        return asked;
    }

    @Override
    public long head() {
        return log.head();
    }

    @Override
    public History through(long position) {
        return log.asOf(position);
    }

    @Override
    public long closedKeys() {
        return log.closedKeys();
    }

    @Override
    public long count(Query query, long after) {
        return ask("count after " + after).count(query, after);
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        return ask("balance of " + tag + " after " + after).balance(tag, taken, returned, after);
    }

    @Override
    public Int128 sum(String tag, List<String> types, long after) {
        return ask("sum of " + tag + " after " + after).sum(tag, types, after);
    }

    @Override
    public long newest(Query query, long after) {
        return ask("newest after " + after).newest(query, after);
    }

    @Override
    public @Nullable AppendResult lookUp(String key) {
        return ask("key").lookUp(key);
    }

    private History ask(String question) {
        questions.add(question);
        return log.asOf(log.head());
    }
}
