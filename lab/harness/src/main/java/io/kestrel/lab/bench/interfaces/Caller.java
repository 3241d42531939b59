package io.kestrel.lab.bench.interfaces;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Event;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** One interface, as a Java program would use it. Any thread may call; a call that gets no answer throws. */
interface Caller extends AutoCloseable {
    /** Returns the position of the last event, as does {@link #decide}. */
    long append(List<Event> events);

    /** For an {@linkplain Operation#isNative operation of our own API}. */
    default Committed commit(Append append) {
        throw new UnsupportedOperationException("this interface appends only events");
    }

    default long append(Append append) {
        return commit(append).last().value();
    }

    /** Likewise. */
    default BigInteger sum(String tag) {
        throw new UnsupportedOperationException("this interface has no amounts");
    }

    /** Likewise. */
    default List<StoredEvent> read(Selection selection) {
        throw new UnsupportedOperationException("this interface reads only by tag");
    }

    /** Likewise. */
    default List<TagBalance> balances(BalanceQuery query) {
        throw new UnsupportedOperationException("this interface has no rules");
    }

    /** Reads the call's facts, appends on the condition that they still hold, and starts again after a conflict. */
    long decide(Deciding.Count call);

    List<StoredEvent> read(String tag);

    /** Gives {@code wantsMore} each event with the tag until it says no. It throws once {@code limit} has passed. */
    void subscribe(String tag, long after, Duration limit, Predicate<StoredEvent> wantsMore);

    @Override
    void close();
}
