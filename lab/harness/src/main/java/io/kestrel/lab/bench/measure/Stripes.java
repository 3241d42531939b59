package io.kestrel.lab.bench.measure;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Copies of a thread-safe instrument, made on demand, so that busy threads seldom write to the same one. */
final class Stripes<T> {
    private static final int COUNT = 32;

    private final AtomicReferenceArray<T> stripes = new AtomicReferenceArray<>(COUNT);
    private final Supplier<T> maker;

    Stripes(Supplier<T> maker) {
        this.maker = maker;
    }

    T mine() {
        int index = (int) (Thread.currentThread().threadId() % COUNT);
        T own = stripes.get(index);
        if (own != null) return own;
        T made = maker.get();
        T rival = stripes.compareAndExchange(index, null, made);
        return rival == null ? made : rival;
    }

    List<T> all() {
        return IntStream.range(0, COUNT)
                .mapToObj(stripes::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Starts again with none. A thread may still be writing to one. It also keeps the making of copies in use, which the
     * compiler would otherwise leave out until the crowd's first wait needed it.
     */
    List<T> takeAll() {
        return IntStream.range(0, COUNT)
                .mapToObj(index -> stripes.getAndSet(index, null))
                .filter(Objects::nonNull)
                .toList();
    }
}
