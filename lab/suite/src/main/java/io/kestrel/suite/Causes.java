package io.kestrel.suite;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Puts an exception into one line: where in our code it arose, its message, and its root cause. */
final class Causes {
    /** Causes may form a cycle. */
    private static final int MOST_CAUSES = 10;

    private Causes() {}

    /** The places are our first frame and, since that is often in a helper, the first in the test's own class. */
    static String describe(Throwable failure, String testClass) {
        List<Throwable> chain = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MOST_CAUSES)
                .toList();
        List<StackTraceElement> frames = chain.reversed().stream()
                .flatMap(cause -> Stream.of(cause.getStackTrace()))
                .toList();
        String places = Stream.of("io.kestrel.", testClass)
                .flatMap(prefix -> frames.stream()
                        .filter(frame -> frame.getClassName().startsWith(prefix))
                        .filter(frame -> !frame.getClassName().equals(Fork.class.getName()))
                        .limit(1))
                .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                .distinct()
                .collect(joining(","));
        String message = briefly(failure);
        String root = briefly(chain.getLast());
        return places + ": " + message + (message.contains(root) ? "" : ", caused by " + root);
    }

    private static String briefly(Throwable failure) {
        return failure.toString().replaceFirst("^([a-z0-9]+\\.)+", "");
    }
}
