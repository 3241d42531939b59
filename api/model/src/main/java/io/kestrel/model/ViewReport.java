package io.kestrel.model;

import java.util.regex.Pattern;

/**
 * What an application says of one version of a read view, for the console and the metrics. Nothing in the store depends on it.
 *
 * @param position the view has dealt with every event up to here
 * @param lagMillis the age of the first event after {@code position}
 * @param problem why it is not moving, or empty
 */
public record ViewReport(
        String name,
        int version,
        State state,
        Position position,
        long lagEvents,
        long lagMillis,
        int instances,
        long parked,
        String problem) {
    public static final int PROBLEM_CHARS = 500;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

    public enum State {
        LIVE,
        BUILDING,
        STOPPED
    }

    public ViewReport {
        requireName(name);
        if (version < 0 || lagEvents < 0 || lagMillis < 0 || instances < 0 || parked < 0)
            throw InvalidRequestException.malformed("report", "holds a number that is out of range");
        if (problem.length() > PROBLEM_CHARS) problem = problem.substring(0, PROBLEM_CHARS);
    }

    public static void requireName(String name) {
        if (!NAME.matcher(name).matches())
            throw InvalidRequestException.malformed("name", "a view's name is up to 64 letters, digits and _.-");
    }
}
