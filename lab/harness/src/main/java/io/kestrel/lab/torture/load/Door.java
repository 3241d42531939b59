package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;

/** One way into the cluster. Its calls block. Reads and look-ups throw when they get no answer; appends never do. */
interface Door {
    String node();

    Call.Route route();

    List<AppendResult> append(Group group, Duration timeout);

    /** Waits for whatever of the run's own stands in an append's way, before its time begins. */
    default BiFunction<Group, Duration, List<AppendResult>> prepareToAppend() {
        return this::append;
    }

    AppendResult abandon(String key, Duration timeout);

    ReadResult read(Read read, Duration timeout);

    KeyLookup lookUp(String key, Consistency consistency, Duration timeout);

    Feed subscribe(Query query, Position after);
}
