package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Answer;
import java.time.Duration;
import io.kestrel.model.Event;
import java.util.function.Function;
import java.util.List;

/** A way to append with no key and no condition. The node settles what it can, for its own default time. */
record KeylessDoor(String node, Call.Route route, Function<List<Event>, Answer> append) {
    static final Duration TIMEOUT = Duration.ofSeconds(5);
}
