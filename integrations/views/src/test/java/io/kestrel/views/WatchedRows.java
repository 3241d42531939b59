package io.kestrel.views;

import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.tx.VersionedValueType;
import org.h2.mvstore.type.StringDataType;
import org.h2.value.VersionedValue;

/** A table in an H2 file that can hold its writer up, just after a change. */
final class WatchedRows extends MVMap<String, VersionedValue<String>> {
    final AtomicReference<Runnable> afterNextChange = new AtomicReference<>();

    private WatchedRows(Map<String, Object> config) {
        super(config, StringDataType.INSTANCE, new VersionedValueType<>(StringDataType.INSTANCE));
    }

    static WatchedRows in(MVStore store) {
        return store.openMap("watched", new BasicBuilder<WatchedRows, String, VersionedValue<String>>() {
            @Override
            protected WatchedRows create(Map<String, Object> config) {
                return new WatchedRows(config);
            }
        });
    }

    @Override
    public VersionedValue<String> operate(
            String key, VersionedValue<String> value, DecisionMaker<? super VersionedValue<String>> decisionMaker) {
        VersionedValue<String> before = super.operate(key, value, decisionMaker);
        Runnable step = afterNextChange.getAndSet(null);
        if (step != null) step.run();
        return before;
    }
}
