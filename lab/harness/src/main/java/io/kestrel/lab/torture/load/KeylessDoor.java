package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Call;
import io.kestrel.model.Event;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** A way to append with no key and no condition. The node settles what it can, for its own default time. */
record KeylessDoor(String node, Call.Route route, Function<List<Event>, Answer> append) {
    static final Duration TIMEOUT = Duration.ofSeconds(5);
}
