package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Name;
import io.kestrel.log.batch.Batch;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Cuts a batch's names into groups. */
final class BatchNames implements Batch.Visitor {
    private final UnaryOperator<NameGroup> exchange;
    private NameGroup group;

    private BatchNames(NameGroup empty, UnaryOperator<NameGroup> exchange) {
        this.group = empty;
        this.exchange = exchange;
    }

    /** Returns the last group. {@code exchange} takes each one before that, and gives an empty one for it. */
    static NameGroup spell(Batch batch, NameGroup empty, UnaryOperator<NameGroup> exchange) {
        var names = new BatchNames(empty, exchange);
        batch.scan(names);
        return names.group;
    }

    /**
     * Spells the events after a position, for as long as {@code goOn} says, and returns the last one's position.
     *
     * @param drain is given {@code group} whenever it is full, and at the end, and returns it empty
     */
    static long spellSlice(
            Batch batch, long after, BooleanSupplier goOn, NameGroup group, UnaryOperator<NameGroup> drain) {
        var names = new BatchNames(group, drain);
        long through = batch.scan(names, after, goOn);
        names.group = drain.apply(names.group);
        return through;
    }

    @Override
    public void key(long firstPosition, long lastPosition, byte[] text, int offset, int length) {
        withRoom().stageKey(firstPosition, lastPosition, text, offset, length);
    }

    @Override
    public void type(long position, byte[] text, int offset, int length) {
        withRoom().stageTerm(Name.TYPE, position, text, offset, length);
    }

    @Override
    public void tag(long position, byte[] text, int offset, int length) {
        withRoom().stageTerm(Name.TAG, position, text, offset, length);
    }

    private NameGroup withRoom() {
        if (group.isFull()) group = exchange.apply(group);
        return group;
    }
}
