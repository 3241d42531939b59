package io.kestrel.lab.bench.interfaces;

import java.time.Duration;
import java.util.Map;

/** One use of an operation, with all of its input. */
interface Call {
    /** A call with no answer by then has none. The Python and TypeScript drivers have the same limit. */
    Duration TIMEOUT = Duration.ofSeconds(30);

    /** Makes it in this process, and returns the answer in the form that its operation checks. */
    String make(Caller caller);

    /** For a driver in another language, which has a function for each operation. */
    Map<String, Object> toJson();
}
