package io.kestrel.views;

import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.tx.VersionedValueType;
import org.h2.mvstore.type.StringDataType;
import org.h2.value.VersionedValue;
import org.jspecify.annotations.Nullable;

/** A table in an H2 file that can hold its writer up, at each stage of a change. */
final class WatchedRows extends MVMap<String, VersionedValue<String>> {
    private static final VersionedValueType<String, Object> VALUES = new VersionedValueType<>(StringDataType.INSTANCE);

    final AtomicReference<Runnable> beforeNextChange = new AtomicReference<>();

    /** The writer has logged the old value by then, and does not own the row yet. */
    final AtomicReference<Runnable> inNextChange = new AtomicReference<>();

    final AtomicReference<Runnable> afterNextChange = new AtomicReference<>();

    private WatchedRows(Map<String, Object> config) {
        super(config, StringDataType.INSTANCE, VALUES);
    }

    static WatchedRows in(MVStore store) {
        var builder = new BasicBuilder<WatchedRows, String, VersionedValue<String>>() {
            @Override
            protected WatchedRows create(Map<String, Object> config) {
                return new WatchedRows(config);
            }
        };
        return store.openMap("watched", builder.keyType(StringDataType.INSTANCE).valueType(VALUES));
    }

    @Override
    public VersionedValue<String> operate(
            String key, VersionedValue<String> value, DecisionMaker<? super VersionedValue<String>> decisionMaker) {
        // All three are this writer's, though one of them may run another.
        Runnable first = beforeNextChange.getAndSet(null);
        AtomicReference<Runnable> middle = new AtomicReference<>(inNextChange.getAndSet(null));
        Runnable last = afterNextChange.getAndSet(null);
        run(first);
        VersionedValue<String> before = super.operate(key, value, new DecisionMaker<VersionedValue<String>>() {
            @Override
            public Decision decide(VersionedValue<String> existing, VersionedValue<String> provided) {
                Decision decision = decisionMaker.decide(existing, provided);
                run(middle.getAndSet(null));
                return decision;
            }

            @Override
            public <T extends VersionedValue<String>> T selectValue(T existing, T provided) {
                return decisionMaker.selectValue(existing, provided);
            }

            @Override
            public void reset() {
                decisionMaker.reset();
            }
        });
        run(last);
        return before;
    }

    private static void run(@Nullable Runnable step) {
        if (step != null) step.run();
    }
}
