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
        if (stripes.get(index) == null) stripes.compareAndSet(index, null, maker.get());
        return stripes.get(index);
    }

    List<T> all() {
        return IntStream.range(0, COUNT)
                .mapToObj(stripes::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
